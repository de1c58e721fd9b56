# An amended bandwidth kept the rate that the wrong one implied

- **Found by.** A model tester who wrote none of the code (bug 247).
- **How it showed.** `db.amend(bw_mhz=12.5)` of an array left 16 million samples a second, and jobs differed wholly from those on an ingest with that option.
- **Cause.** Nothing recorded that the rate came from the band.
- **Fix.** The [derivation](amended-rate-kept-a-wrong-start.md) does. An array's rate follows its band unless it was given. A header's rate that no longer suits the band is refused, as at ingest, until `--sample-rate` settles it.
- **Cost.** Amending the width of a file's band, or of an older array's, needs the rate too.
- **Test.** `TestAnAmendmentEqualsAnIngestWithItsOptionsOrIsRefused`, which tries about 600 changes on 13 files, and `TestTheUsualSlipsCanBeAmended`.
