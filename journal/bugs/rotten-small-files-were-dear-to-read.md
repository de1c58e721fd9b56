# Each read of a small rotten file cost as much as that of a large one

Found when `TestARebalanceEndsThoughSomeRowsCannotBeRead` ran out of its minute under the race detector.

**Cause.** To restore a page, a short stripe was padded to 128 pages, and a matrix of that size was inverted, twice if the parity was bad too. Repairs try such files again and again, which took a third of the test's processor time even without the detector.

**Fix.** A stripe is decoded with a code of its own length. The format and the test are unchanged.

**Test.** That one, under the race detector. The tests of `storage/segment` check what is restored.

**Left.** Under the detector the test went from over 60 s to 35 s on two cores, and still ran out of time on a busy machine. The rest had [another cause](rebalance-waited-for-unreadable-files.md).
