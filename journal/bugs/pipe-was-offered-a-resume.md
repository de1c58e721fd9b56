# A failed pipe was told to resume

- **Found by.** A model, while it fixed other bugs of pipes.
- **How it showed.** The error said "ingest it again to resume". That can't work for a pipe.
- **Cause.** One message served every source.
- **Fix.** A source with no fingerprint is offered only close and drop.
- **Cost.** None.
- **Test.** `TestOnlyASourceThatCanBeResumedIsOfferedThat`.
