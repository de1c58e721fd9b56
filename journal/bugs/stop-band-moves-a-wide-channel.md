# A stop band moves a wide channel's level

- **Found** by a model tester who wrote none of the code.
- **How it showed.** With a bandpass that slopes by 6 dB across one channel, the level steps by 2.7% while `--sk` leaves carriers out.
- **Cause.** A stop band is weighed as if the noise were flat.
- **Open.** Right weights need the bandpass, which only `--sk` measures, and which no mark carries. Nothing was built. Finer channels make the step smaller.
- **Tests.** `TestAStopBandThatComesAndGoesLeavesAWideChannelLevel`, which is expected to fail.
