# A crash in a rejoin stopped the other nodes

- **Found by.** A model tester who wrote none of the code (bug 206).
- **How it showed.** One node of three crashed between promoting its new id and removing its old. The other two served nothing until it was back.
- **Cause.** It then had two votes of four, and a recovery needed all three nodes.
- **Fix.** A majority of steady nodes recovers alone. A node is steady if its log is that of a member of its present process, so that it can't be from an old disk. Every recovery now greets the nodes again after their promises, and drops any that has restarted or promised again.
- **Cost.** The two serve after about 5 s. Each recovery has one more round of greetings, whose answers have new fields.
- **Other options and wrong guesses.** The first design took the second look only for a steady majority. Spin broke it in 1,336 states: an earlier recovery kept a steady node's stale promise, and founded over the later commits with the help of an old disk. etcd has no joint change of voters. Removing the old id first is safe for an odd number of seats only if no other change overlaps it, which etcd can't be asked to check.
- **Tests.** `TestACrashAtAnyStepOfARejoinLeavesTheRestServing`, `TestAPromiseThatHasBeenOvertakenDoesNotCount`, and the model's `STEADY` searches, of up to 13 million states.
