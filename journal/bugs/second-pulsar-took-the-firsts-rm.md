# A second pulsar took the first one's RM

- **Found** by a model tester who wrote none of the code (bug 236).
- **How it showed.** Its archive had its own name and the header's RM, and `list --source` found its profile only under the first pulsar.
- **Cause.** The recording's header was copied whichever pulsar was folded.
- **Fix.** If `SOURCE` is another pulsar, the profile gets its own name and no `RM`. An export does the same for older profiles.
- **Cost.** None. Older profiles are still listed under the first pulsar.
- **Tests.** `TestAnArchiveDescribesItsOwnPulsarAndFeeds`.
