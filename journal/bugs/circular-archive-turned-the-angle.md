# An archive of circular feeds turned the angle

- **Found** by a model tester who wrote none of the code (bug 237).
- **How it showed.** After PSRCHIVE's `cal frontend`, one sky's position angle differed by 45 degrees between linear and circular feeds.
- **Cause.** `FD_SANG` was 45 by default, which means no turn only for linear feeds.
- **Fix.** It is 0 for circular ones.
- **Cost.** None.
- **Tests.** `TestAnArchiveDescribesItsOwnPulsarAndFeeds`.
