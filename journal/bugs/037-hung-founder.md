# A founder on a hung disk held up a recovery without limit

Found by a model tester that had written none of the code.

**How it showed.** The founder's one disk was frozen, or its member paused. Three sound nodes of four waited for as long as that lasted.

**Cause.** The call to the founder had no deadline, and a member on a hung disk was stopped only if its node had a second place for it.

**Fix.** A member whose disk hangs is always stopped, as is one that stops reporting. The call has a deadline of a minute, which doubles, so that a large catalog still recovers.
A node that has lately failed to found is passed over if another has the same log, or if the others would do without it. It is not simply counted as having no log:
with one more node on an old disk, that could lose a commit that waiting would keep.

**Cost.** One field in a node's answer to a greeting.

**Tests.** `TestAFounderThatStallsIsPassedOver`, `TestAnUnfitNodeFoundsIfOnlyItMayHaveACommit`. No project test freezes a file system; the tester's script, which does, passes.
