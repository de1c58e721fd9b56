# Rot in a member's latest changes misled a node that was catching up

Noted by the model that fixed [misled followers](misled-follower-answers.md), and shown in a test. It was not shown on a whole cluster.

**How it showed.** A watch began before some changes, one of which had rotted. With rot in a deletion's key it was told of another deletion. With rot in a key's prefix, or in a change's place, it missed the change.
The node's copy of the nodes or the queue then stayed wrong.

A wider test found more. With rot in a value, which was thought to be covered, the member did not end and the watch went silent.

**Cause.** etcd serves a watch that is behind straight from the database, past `checkedStore` and the index, and filters by key before anyone else sees the changes.
The seal of what was left was checked as it was sent, but `dieOfRot` panicked, and etcd's sending loop defers a wait for the stream's end. So the panic never finished.

**Fix.** The store's database is wrapped in `checkedHistory`. It adds each change to a digest of its revision as that is written, and checks each late watch's read against the digests before etcd filters it.
The history that a database comes with is digested when it is opened, and the guard verifies it before a watch is told anything. The check at sending is gone. `dieOfRot` now logs and exits.

**Weighed and dropped.**

- Checking the read against the index would take the store's locks, which the reader holds already, and can't see a change that is left out.
- A node can't tell that it has missed a change, so it can't know when to read afresh.
- Setting the store's database by reflection would save the cost below, but races with a compaction that etcd resumes as it opens. The public `Restore` had been dropped for racing with snapshots, but it can't before the server starts, and etcd now calls it through `checkedStore`.

**Cost.** A founder builds its index twice. With 500,000 records of 500 bytes that added 1.9 s, to make 8.2 s, in one run on a busy machine. A member that joins starts empty, and only digests its snapshot: 0.24 s for the same records.
Each change is hashed once, and each revision takes 8 bytes of memory until it is compacted. No format or protocol changes.

**Limit.** If a commit changes one key twice and is the very revision of a compaction, the compaction drops half of it. A watch that starts exactly there reads that one revision unchecked.

**Test.** `TestAWatchThatIsBehindIsNotMisledByRot` has four kinds of rot, in history that was applied, copied by a founder, or sent in a snapshot.
`TestWatchesCatchUpAmidCommitsAndCompactions` guards against taking sound history for rot, so it passes without the fix.
