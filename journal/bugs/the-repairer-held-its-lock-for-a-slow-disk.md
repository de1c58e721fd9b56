# The repairer held its lock while it waited for a disk

**Found by** a full run of `make sim`, in which the clock stopped in the case `two-losses,65539,4`.

**Cause.** Each tick listed the node's shares under the repairer's lock. That waits while a slow disk's index is made again, and the keeper of `lost+found` then waited for the lock.
On a real node, by reading, the other disks' repairs and the answers to an audit would wait too, until the disk answered or was failed.

**Fix.** The shares are listed first.

**Test.** The case is in `TestPastFailures`. It shows the bug only now and then: it hung in 12 of 291 runs without the fix, and in none of 324 with it.

**Cost.** None.
