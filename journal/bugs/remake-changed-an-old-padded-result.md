# `remake` changed an old padded result

- **Found by.** A model tester who wrote none of the code (bug 251).
- **How it showed.** One result of a 0.2.0 job with two DMs came out 2.7e-4 from the first.
- **Cause.** The job padded for its largest DM, and the request kept only the result's own.
- **Fix.** The request states the whole job's transform length.
- **Cost.** None.
- **Test.** `TestAPaddedResultOfRelease020IsRemadeWithItsJobsPadding`.
