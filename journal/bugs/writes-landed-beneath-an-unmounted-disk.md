# Writes landed beneath an unmounted disk

- **How it showed.** Where a directory of the segment's name lay beneath its disk, as after files were copied to a new disk that was then mounted over them, a write after `umount` succeeded there.
  The next probe but one took that directory for an emptied disk, and went on using it.
- **Fix.** A write looks for the mount's probe file before it begins, and for that and its own file once it has synced. A segment does not mount a directory on a file system above the one that it last had.
- **Cost.** Three calls of `stat` for each file.
- **Not chosen.** Holding the directory open, and making files relative to it. That is exact, but `umount` would then be refused, and writes would go on to a disk that was detached lazily.
- **Left.** A node that *starts* with the disk unmounted, and finds whole segments beneath it, takes them for files that were moved there on purpose. It audits them as it would an old disk.
- **Tests.** `segment/place_test.go`.
