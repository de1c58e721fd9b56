# A dead node's full disk freed every later spare

- **Found by.** A model tester who wrote none of the code (bug 178).
- **How it showed.** Spares went within seconds, on disks that were 1% full.
- **Cause.** Only a disk's own node withdraws its notices, and any notice counted.
- **Fix.** Only working disks in use, on nodes that are up, count as full or tight. A quarter of them is now enough, as the manual says.
- **Test.** `TestTheFullDiskOfANodeThatIsDownFreesNoSpare`.
