# A new owner was denied when restoring lost rows

- **Found by.** A model tester that had written none of the code.
- **How it showed.** 10 of 12 restorations said that the signal belonged to its former owner.
- **Cause.** Nodes checked the owner in their copy of the ingest's record.
- **Fix.** A node reads the record again before it refuses anyone, and before any restoration.
- **Cost.** One read for each batch that restores rows.
- **Test.** `TestOnlyThePresentOwnerRestoresRows` in `internal/storage/store`.
