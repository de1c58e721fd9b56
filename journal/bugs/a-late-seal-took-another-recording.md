# A late try of `seal` took another recording

- **Found by.** A model tester who wrote none of the code (bug 196).
- **How it showed.** It arrived after the name had been purged and ingested again, sealed the new recording and freed its spare.
- **Cause.** `Seal` ignored the revision that clients send.
- **Fix.** A version that has changed since then is refused as overtaken, and a client that still waits asks again.
- **Test.** `TestASealThatWasHeldUpLeavesALaterRecordingAlone`.
