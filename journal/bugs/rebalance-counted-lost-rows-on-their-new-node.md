# `cluster rebalance` counted lost rows on a node that had none of them

Found by a model, from a test that failed only when writes had stalled.

**How it showed.** With every row damaged on both copies, a rebalance onto a fourth node said that the nodes were within 17% of each other. The new node held nothing.

**Cause.** A group's move ends without the files of which no copy is left. The final spread gave both homes the size of the fuller one.
`TestARebalanceEndsThoughSomeRowsCannotBeRead` seldom saw it, since stalls were needed to make enough of its groups move.

**Fix.** The spread that is reported counts what each home holds. The plan still counts whole groups.

**Left.** The bytes that are said to have moved still include a group's lost rows.

**Wrong guess.** That a third copy, left by the stall, had escaped the test's damage.

**Cost.** None.

**Test.** `TestARebalanceReportsTheSpreadOfWhatIsReallyHeld` in `storage/store`.
