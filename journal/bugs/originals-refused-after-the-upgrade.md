# An unchanged original was refused after the upgrade

- **Found by.** A model tester that had written none of the code, with clusters of 73ec1df. The model that fixed it found the GUPPI and dedispersion cases by comparing the readers.
- **How it showed.** The original could not restore lost rows if it was oversampled DADA with no `OS_FACTOR`, or VDIF that began with invalid frames. The first could not be resumed, repeated or appended to either.
- **Cause.** Checksums were compared only once the source's description equalled the stored one, and fixes to the readers had changed descriptions:
  the last bit of a rate; the start of VDIF or GUPPI that begins with lost data; the reference and constant of a DADA file that states only its DM.
- **Fix.**
  - Where the oversampling is inferred and both numbers are exact, the rate is again the reciprocal of the interval. So the fingerprint is as it was.
  - Rates and bandwidths that differ by 1e-14 or less are the same, which is 36 ps an hour.
  - A recording says how long its leading gap is, and may restore a scan that starts where that ends. A signal that lacks only the gaps at a file's ends has all of it.
  - To restore, a stored constant of 0 matches any, and a stored reference of 0 matches the band's centre. A signal that was stored with no constant takes an append with the usual one.
    That took three tries. Comparing only the DM took a file with another reference for the original. Doing so only where there was no constant refused a file that stated one, but no reference. Model testers found both.
  - Python sent a stored constant of 0 back, which a node refuses, so it could not append to such a signal or copy it. An append sends the usual one.
    Copies did too at first, and a model tester showed a wrong answer: the copy kept a reference of 0 that the file had only left out, and a job spread its pulse over 1,452 samples. That part is undone. Copies now [keep the constant 0](139-guessed-descriptions.md).
  - A stated reference of 0 can't be told from one that was left out, so the band's centre restores that too. The rows are right, and the signal keeps its description.

  Each row must still have its checksum, which covers its place.
- **Not chosen.** Restoring whatever the rate and band. Someone who ingests a file again to correct its rounded bandwidth would be told that it had worked, and keep the old times. `--bw` and `--sample-rate` restore those.
- **Left.** A file that begins or ends with lost data can't replace a lost manifest of an earlier release, and with nothing lost its repeat is refused, as a moved file's is. It can be ingested under another name.
  That is [open](earlier-sources-not-known-again.md).
  VDIF that begins with invalid frames and was stored with `--start` restores only if that is moved back by the gap, as the changelog says.
- **Cost.** None to an ingest that is not refused. A request has one more optional field.
- **Tests.** `TestAnOriginalRestoresAScanThatWasStoredWithoutItsInvalidEnds`, `TestTheLastBitOfARateMakesNoOtherSignal`, `TestAnUnstatedOversamplingKeepsTheRateThatEarlierReleasesStored`, `TestADedispersionThatWasStoredWithOnlyItsDM`, `TestOnlyAReferenceThatWasLeftOutRestoresAsTheBandsCentre`,
  `test_a_dedispersion_with_no_constant_is_copied_as_it_is`.
