# A drop of old versions could starve beside appends

- **Found by.** The model that fixed 110.
- **How it showed.** By reading, as [108](108-set-starved-beside-appends.md). A large drop that starved would also have held up every
  listing.
- **Cause.** A drop needed the name unchanged for all of its planning.
- **Fix.** Where the latest version stays, the name is read again just before the commit, and may have grown.
- **Cost.** One more read in such a drop.
- **Test.** `TestOldVersionsOfAGrowingRecordingCanBeDropped` in `internal/storage/store`.
