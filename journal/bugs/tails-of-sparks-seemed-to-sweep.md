# What a blank left of a spark's tail seemed to sweep

- **Found** by a model tester who wrote none of the code.
- **How it showed.** One train of decaying sparks, 10 or 20 dB stronger at the bottom of the band, gave 133 false rows in eight recordings, of S/N up to 22. Definition 3 gave 5.
- **Cause.** A flash ends at its first dip, and does so later where the spark is brighter. The tails that were left began later at low frequencies, as a pulse does.
- **Fix.** A blank also takes a flash's tail: the samples after it, as far as their sum over a fifth of a deviation grows. It is sought only after a flash that fades.
- **Wrong guess.** That a baseline which the train raises moves the centroids, and so makes them lean. Allowing for that changed nothing, and the build from before centroids gave 150 rows.
- **What failed.** Seeking a tail after every flash took a real pulse that followed an impulse, and a fifth of its S/N.
- **Test.** `TestSparksThatDecayAndSlopeGiveNoRow`.
