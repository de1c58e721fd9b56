# A part of a spectrum's channel gave the whole

- **Found** by a model tester who wrote none of the code.
- **How it showed.** `ifft --band 1393:1395` of one channel of 16 MHz gave all of it.
- **Cause.** Only voltages were narrowed, and anything else took the whole channel.
- **Fix.** It is refused for a spectrum.
- **Cost.** Such an old result can't be made again or verified.
- **Tests.** `TestAPartOfASpectrumsChannelIsRefused`.
