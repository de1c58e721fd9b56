# A carrier that came on drowned the noise

- **Found** by a model tester who wrote none of the code (bug 232).
- **How it showed.** With `--bits 8`, rounding added up to 509 times the noise's power for 255 blocks.
- **Cause.** After a block that needed no coding, those with a like peak were trusted to be noise. A carrier can have the peak of its own first block, or of loud noise before it.
- **Fix.** Each trusted block gets a cheap test: nine samples of up to four carriers make a singular Hankel matrix. It is searched if both halves are so.
- **Cost.** Packing noise at 8 or 16 bits takes about 2.8 ns a sample, up from 0.7, in one run on a busy machine. The default 24 bits are untouched.
- **Not taken.** The crest factor is free, but can't tell four carriers from noise.
- **Tests.** `TestCarriersThatFollowNoiseAsLoudDoNotDrownTheirOwn`.
