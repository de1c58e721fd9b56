# Wild 16-bit samples spoilt a search

- **How it showed.** Noise of 10 counts had some values of 32,767, a thousand samples apart. Twelve took a burst from an S/N of 28 to 12, and a hundred hid it. With `--zap-band` or `--band`, two put a spike of 180 to 250 deviations in a series.
- **Cause.** Over eight were dropouts only from 65,536 times the usual size, which 16 bits can't hold. And only floats' dropouts were zeros before a filter.
- **Fix.** From definition 5 on, up to 4,096 values of 256 times the usual size are dropouts if each is 64 times most of the 32 around it. A giant pulse's are not. Dropouts are zeros before the filters in 16 bits too.
- **What failed.** Those zeros were first written at the stored width, and not at that of the floats that are read, so they fell at half the time. `verify` showed it.
- **Cost.** None showed: the rule only adds dropouts where the old one found too many. A spark of two samples leaves no spike.
- **Left.** A run of over about 16 wild values is a spark, which a table leaves out and a series keeps. So is a value of under 256 times the usual size.
- **Test.** `TestWild16BitSamplesSpoilNoSearch`.
