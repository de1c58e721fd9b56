# Purged files stayed on a disk that had been away

- **Found by** a model tester who wrote none of the code (bug 408). Files that were purged while a disk had vanished were still on it minutes after its return.
- **Cause.** A failed disk lists no files, and each notice is read once. The script still failed once that was mended: a removal from a disk that had just been found failed took the file out of the index, though it came back with the disk.
- **Fix.** The collector looks at every owner on a disk that has been mounted again, and such a removal only puts the file in doubt.
- **Cost.** One pass over that disk's owners.
- **Tests.** `TestADiskThatWasAwayDuringAPurgeDeletesItsFiles` and `TestAFileThatIsRemovedWhileItsDiskIsAwayIsListedWhenThatReturns`.
