# A long recording that was still growing could not be made private

- **Found by.** A model tester that had written none of the code.
- **How it showed.** Beside appends, `set` on 3,000 versions gave `conflict` after a minute.
- **Cause.** Each try read every version, and then needed the name and the log of embargoes unchanged.
- **Fix.** An embargo covers later versions by itself, so only a change of owner needs the name unchanged. The log's end is read last.
- **Cost.** None.
- **Test.** `TestAGrowingRecordingCanBeMadePrivate` in `internal/storage/store`.
