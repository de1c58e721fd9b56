# `accept-loss` multiplied gaps, and hid lost weights

- **Found by** a model tester who wrote none of the code. A piece of 1,024 streams with 400 gaps got 409,600, and could not be dumped. Lost rows of weights were counted as no loss.
- **Cause.** Every gap was split by stream. A gap in a row of weights lies beyond the signal's streams, which no count looks at.
- **Fix.** The old gaps stay as they are, and the new are merged across streams. Lost weights also give their samples a gap of the kind that stored weights account for, so those keep their values.
- **Tests.** `TestAcceptingALossKeepsAPiecesGapsAsFewAsTheyWere` and `TestAcceptingTheLossOfWeightsLeavesTheirSamplesNone`.
