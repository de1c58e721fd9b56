# A leader did not notice rot in a page's overflow count

Noted by the model that [added the verification](026-rot-hid-records.md), and shown in a test by another.

**How it showed.** One bit made a page of the leader's database cover the next. Its records read as before, so it passed `verify`. A member that was sent the file panicked as it opened it, with "multiple references", and so did each later one while that member led.

**Cause.** `verify` read records, and not all that a member which opens a copy depends on.

**Fix.** `verify` first walks the file's pages: each is used once, is exactly as long as its contents, and has its keys in place and in order. The same mistake covered the members' stored addresses and the cluster's version,
which a leader takes from its memory. Its scrub compares the two. A leader that fails either check ends and rejoins, and the newcomer copies another's database.

**What went wrong.** bbolt's own check takes minutes and gigabytes for a high bit, and can't run beside a writer. A read keeps its own copy of a small bucket until the next commit, which hid the first test's rot.
So rot of the last five seconds may be noticed only for the second member that is sent it.

**Cost.** One more pass over the pages' headers and keys at each verification, and a byte of memory for each page. The walk knows bbolt's format, and reaches the open file by reflection, in `unexported.go`. No format or protocol changes.

**Tests.** `TestALeaderNoticesRotInAPagesLength`, `TestRotInAnyPagesHeaderIsNoticed`, `TestALeaderNoticesRotInItsStoredMembership`, and on separate processes `TestALeaderWithARottenVersionLetsOthersRejoin`.
