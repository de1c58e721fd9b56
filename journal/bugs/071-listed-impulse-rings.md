# With `--band`, an impulse rang out of its `--zap-time`

Found by a model tester that had written none of the code.

**How it showed.** A spike of 36 times the noise stood beside the blank.

**Cause.** Times are blanked after the band's window, which rings for 1,088 samples.

**Fix.** Within a narrowed band, each listed time grows by 512 samples on both sides, which hold all but 5e-9 of an impulse's ringing, and is reported so.

**Cost.** 1,024 more samples of the band are lost for each listed time. `verify` takes the listed times from the recipe: it rejects a result of the old rule, but could not notice if this one were taken out.

**Test.** `TestAListedImpulseDoesNotRingThroughANarrowBand`, in `dsp/zap`.

Blanking the stored samples before the window would lose less. It was rejected, since it cuts any strong carrier outside the band, which then splashes into it. Growing by all 1,088 samples was tried first, and lost too much of a very narrow band. With 256, an impulse of a million times the noise still left 7 times it.
