# A part of an oversampled channel kept `OS_FACTOR`

- **Found by.** A model tester, as a lead.
- **How it showed.** With `--band` within such a channel, a `.dada` file had `BW 0.25`, `TSAMP 4` and `OS_FACTOR 32/27`. A job's result had the key too.
  ChirpDB's own answers were right: ingest settles the rate by `TSAMP`, and frequencies and plots heed the key only at twice the critical rate.
- **Cause.** The part is critically sampled, but took the channel's header whole.
- **Fix.** The part's header lacks the key. A `.dada` export also leaves it out of any critically sampled signal, for the results that are stored already.
- **Cost.** None.
- **Tests.** `TestAPartOfAnOversampledChannelIsNotOversampled`, `TestOnlyOversampledVoltagesAreExportedWithAFactor`.
