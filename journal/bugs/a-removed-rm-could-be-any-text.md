# RM_REMOVED could be any text

- **Found by.** A model tester.
- **How it showed.** `amend` and `ingest` took `RM_REMOVED=abc` or `nan`, and likewise the `FEED_*_REMOVED` keys. A job with `--rm` then took the RM for 0.
- **Cause.** Nothing checked those keys.
- **Fix.** `Meta.CheckRemovals` does, for an ingest, an amendment, and any job with `--rm` or a feed's option. Other jobs and dumps still take a signal that was stored with such a value.
- **Cost.** Such a signal's next amendment, or ingest of its original, must correct or remove the key.
- **Test.** `TestWhatAHeaderSaysWasRemovedMustBeANumber`, `TestAnRMIsNotTakenFromOneThatIsNoNumber`.
