# A digest outlasted the wrong copy that it was made from

- **Found by** a model tester who wrote none of the code (bug 396). Jobs stayed wrong after every file had been mended.
- **Cause.** A node kept the digest of rows whose checksum nothing had tested.
- **Fix.** A `replica.Witness` sums the stored bytes as the task reads them, in whatever parts. The digest is kept only if each piece was read whole and its sum held. If a sum fails, the copy is shunned and the task fails, to be run again. Reading each piece whole was rejected, since the task works in small runs to stay in the processor's cache.
- **Cost.** One XXH3 of the input, in a job that has to make its digests. A job on only some streams or samples of a piece keeps no digest of it.
- **Tests.** `TestAWitnessVouchesOnlyForPiecesThatWereReadWholeAndRight`.
