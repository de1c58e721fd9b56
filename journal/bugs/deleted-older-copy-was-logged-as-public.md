# A deleted copy of an earlier release was logged as public

- **Found by.** The model that fixed [a related bug](reloaded-copy-left-its-family.md), in a test of the store.
- **How it showed.** A private copy of 73ec1df and its results were deleted, and the original given away. A dump of a result two jobs from the copy was loaded, and the original's new owner could publish it.
- **Cause.** Only the copy's head was left, which has no embargo. Its entry was public, yet counted as the hold that the result's owner has on it.
- **Fix.** Such a copy takes the embargo in its original's records, which the two shared. If those have gone too, and no `set` has changed it, the entry is still public.
- **Test.** `TestADumpOfAResultStaysWithAnOlderCopyThatHasBeenDeleted`, in `internal/storage/store/exactname_test.go`.
