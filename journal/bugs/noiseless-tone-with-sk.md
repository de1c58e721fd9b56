# A search's series of a noiseless tone, with --sk

- **Suspected by** a model tester who wrote none of the code. A series that f4416be1 made was 1.4 from the reference.
- **Tried.** Two tones of 2^20 samples, in floats and in 8 bits, each with no `--sk`, with it, and with `--zap-by filter` too.
- **Verdict.** The large error is gone. Floats are refused, since the carrier is over the limit, and five of the six 8-bit series pass `verify`.
- **Left.** The sixth is 0.009 from the reference, against 0.005. With the tone filtered out it holds only the sampler's rounding, and has a deviation of 0.25 where noise gives 1.
  So the error is 0.002 of a noise's deviation, and can't make or hide a pulse. The tolerance was not loosened for it.
