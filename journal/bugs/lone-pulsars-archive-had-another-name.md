# A lone pulsar's archive had its cluster's name

- **Found** by a model tester who wrote none of the code (bug 276).
- **How it showed.** Folded alone it was `47Tuc`, and beside another `J0024-7204C`.
- **Cause.** Only a job of several pulsars recorded each one's name.
- **Fix.** If `SOURCE` is no pulsar's name, an archive that was folded by an ephemeris takes its predictor's.
- **Cost.** A `SOURCE` such as `Vela` gives way too.
- **Tests.** `TestAnArchiveDescribesItsOwnPulsarAndFeeds`.
