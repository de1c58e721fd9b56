# A third copy stays if its disk is then given the second

Found by a model, which made every write stall in `TestALoadOutlivesANode`. **Not fixed.**

**How it showed.** The disks held 91 files where 90 were needed, and repair never removed the last.

**Cause.** A write that stalls leaves a third copy under the piece's name. If a node with one of the two listed copies stops before the commit, a new copy is made under another name, and may go to the third's disk.
The collector labels both, as it goes by name. Repair removes only what is on neither of a group's homes. The file goes with its version, and no row is at risk.

**Why it is left.** No fix was built. The collector could go by the listed site too, but after a group has moved, that would take a needed file for a spare one.
A safe fix must delete it in repair, once the home has read the copy that has its own name.

**Test.** `TestAThirdCopyIsRemovedThoughItsDiskIsThenGivenTheSecond` in `storage/store`, which is expected to fail.

**One cure for this and an ingest's spare files?** By reading, none is simple. Those are unlabelled files of a live writer, which go only once it is released, and a release has every batch in flight written again.
This is a labelled file of a writer that has ended. Having each write withdraw its spare copies would make both rarer, but would miss a write that ends late, or whose node stops.
