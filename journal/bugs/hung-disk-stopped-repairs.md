# A disk on which every call hangs stopped repairs and `catalog found`

**Found by** a model tester that had written none of the code.

**How it showed.** One disk hung during a drain, and its segment was failed. 100 s later half the recordings still had rows with one copy, and the drain stood still. `catalog found` never answered. A frozen file system can't show this, since it still answers `stat`.

**Cause.** The segment's calls for `lost+found`, and for sorting after a restore, went straight to the disk. Every offer of a file begins with one, and has no deadline, so other nodes' repair workers waited for good.

**Fix.** Those calls end once the disk is found hung, as the others did, and so do the notes of rotten files and a `check` that is reading there. A test calls every method of a segment, found by reflection, on such a disk.

**Left.** A read or write of a file's data that is under way is given up by its caller, at its deadline or by `Awake`. Ending it within the segment would take a copy of every byte.

**Cost.** A goroutine for each such call, and a copy of each file that is copied to another node's `lost+found`. Not timed.

**Tests.** `TestNoCallWaitsForADiskThatIsFoundHung`.
