# The catalog's reserve was a hole where the file system has no `fallocate`

- **Found by** a model tester. Once the disks had filled, a restart served nothing.
- **Cause.** etcd's `Preallocate` falls back on lengthening the file, and ZFS reports success with no blocks set aside.
- **Fix.** The member looks at the blocks that the file has. If they are too few, it writes random bytes, 32 MiB at each look at its disk. Zeros would take no room where blocks are compressed.
  One function now gives the reserve up, in place of three.
- **Not chosen.** Always writing. A catalog of 8 GiB would then write 10 GiB beside its log at each start, on every file system.
- **Left.** A snapshot of the file system keeps the blocks after the file has gone. ZFS and NFS themselves were not tried: the tests make the call leave a hole, or fail.
- **Test.** `TestTheReserveTakesRoomWhereNoneCanBeAllocated`.
