# An amended rate kept the start that the wrong rate gave

- **Found by.** A model tester who wrote none of the code (bug 245).
- **How it showed.** A DADA file with an `OBS_OFFSET` started 5 s out after `amend --sample-rate`.
- **Cause.** Nothing recorded that the start was an epoch plus some samples.
- **Fix.** An ingest records its `Derivation`: the format, whether the rate was given, the epoch and the samples skipped. An amendment works the start out again. With no such record it asks for `--start`. It refuses a new rate for VDIF, and for appends that were placed by their times, since their gaps came from the old one.
- **Wrong guesses, and paths not taken.** Always asking for `--start` is simpler, but would refuse the many recordings whose start is right.
- **Cost.** A new field in the request and the record. Amending the rate of an older recording, a load or a join needs `--start`.
- **Test.** `TestAnAmendmentEqualsAnIngestWithItsOptionsOrIsRefused`, which tries about 600 changes on 13 files, and `TestTheUsualSlipsCanBeAmended`. `TestAnAmendmentAsksForWhatItCannotWorkOut`.
