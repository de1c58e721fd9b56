# A dead node's full disk freed every later spare

- **Found by.** A model tester who wrote none of the code (bug 178).
- **How it showed.** Spares went within seconds, on disks that were 1% full.
- **Cause.** Only a disk's own node withdraws its notices, and any notice counted.
- **Fix.** Only working disks in use, on nodes that are up, count as full or tight. A quarter of them is now enough, as the manual says.
- **Test.** `TestTheFullDiskOfANodeThatIsDownFreesNoSpare`.
- **What it missed.** Another model tester cleared the disk and started the node, which is up before it withdraws its notices. Notices now only say which nodes to ask, and each looks at its disks then.
  That costs a call to those nodes at each tick, while there are spares and the disks seem short. See `TestTheStaleNoticeOfANodeThatHasJustStartedFreesNoSpare`.
