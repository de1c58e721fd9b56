# `maintain` approved a node whose partner had an old disk

**Found by** a model tester that had written none of the code.

**How it showed.** The partner's audit had ended while the node was down. The node started, was called safe to stop, and had the only copies.

**Cause.** The node's own audit was left out, and so were stamps.

**Fix.** Both count, as [doubts](008-doubts-ended-by-a-timer.md). A lost page also no longer ends the look at a hurt version.

**Cost.** A node that is being refilled can't be put under maintenance until that ends.

**Tests.** `TestANodeIsNotSparedDuringItsOwnAudit`, `TestALostPageHidesNoLastCopyFromMaintenance`.
