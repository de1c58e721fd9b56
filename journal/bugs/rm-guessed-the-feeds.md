# `--rm` guessed the feeds

- **Found** by a model tester who wrote none of the code (bug 221).
- **How it showed.** From circular feeds in VDIF, a wholly linear pulse came out 32% linear.
- **Cause.** Feeds that were not called circular were taken for linear.
- **Fix.** `--rm` is refused until the header says `LIN` or `CIRC`, and has no `FD_HAND` but 1 or -1.
- **Cost.** A program that relied on the guess must state the feeds. Definition 3 still guesses, so that old results can be verified.
- **Tests.** `TestPolarimetryThatWouldBeAGuessIsRefused`.
