# `amend` could not remove `DEDISPERSED_DM`

- **Found by.** A model tester who wrote none of the code (bug 246).
- **How it showed.** The command succeeded, and jobs went on leaving that DM in the samples.
- **Cause.** The key was deleted from the header, but an ingest moves it to `Meta.Dedispersed`.
- **Fix.** `applyHeader`, which the readers share, undoes what a removed key had set. A new centre is refused if the reference may have been the old one by default, until the reference is given.
- **Cost.** None.
- **Test.** `TestAnAmendmentEqualsAnIngestWithItsOptionsOrIsRefused`, which tries about 600 changes on 13 files, and `TestTheUsualSlipsCanBeAmended`.
