# Which disk is which, and which process is the node

## The problem

Release 0.2.0 put segment *i* on disk *i* mod *n*, and made its directory if it was absent. Adding a third disk to four nodes
left 0 of 10 recordings readable. Two nodes with each other's disks started empty and took writes. The same trial now reads
10 of 10, and the swap is refused. The options below were weighed by reasoning, and only the chosen ones were built:
they differ in what they can lose, not in speed.

## Finding segments

The disks are the truth: a segment is the directory of its name. Marking each disk with an identifier, as Ceph and HDFS do,
would add nothing, since directories already carry the cluster, the node and the segment, and 0.2.0's disks have no mark.

The hard case is a segment that is nowhere. An empty replacement disk and a bare mount point both look like an empty
directory, and the first must be filled while the second must not. So `disks.json`, in the node's directory, has each disk's
mount point. A path that has fallen back to a file system higher up is not mounted. Device numbers would not do, since they
change between boots and with every replacement. Requiring each disk to be a mount point would refuse `/data1/chirpdb`.

For a disk that the node has never seen, `/etc/fstab` stands in for the record. One that is not there either is taken at its word,
unless segments are missing and it lies on the file system that the other disks are mounted on.

## Using a new disk

| Option | For | Against |
|---|---|---|
| Move a segment there | The segments stay fixed | Copies terabytes at start-up, and leaves a fifth disk idle under four segments |
| Let a segment span disks | No change in the catalog | One dead disk harms every segment, and disks share a queue |
| Give it a missing segment | Clears the failure | Makes a segment twice if its disk was only left out |
| **Give it a new segment** | Nothing moves, and a segment is still one disk | A node's segments are no longer consecutive |

A segment can still be on two disks: 0.2.0 left such pairs, and a replaced disk can come back. Either may have the only copy
of an acknowledged file. Refusing to start would leave a merge by hand. Files are immutable and names are never reused, so
the node reads both.

## Copies of a node

A starting process took over the node's key in the catalog, so that a restart need not wait 3 s for the old lease. The original's
lease stayed good, so it never learnt that the key was gone. Now it watches the key, and takes it back once it is free.

Waiting out the lease would tell a copy from a restart, but would slow every restart after a crash, and the copy's catalog member
would have run by then. Instead a process calls its own address before it opens anything, and every 2 s afterwards. If another
process answers, it stops. Two machines with one IP address can't be told apart in this way.

## Hung mounts

A system call on a hung mount can't be interrupted, so whoever serves several disks must not make one. That was so of the load
report, the disk watch, the collector, the scrubber and the answer to an audit. Each now leaves the call to a goroutine, and stops waiting when
the disk's probe is 5 s overdue. Reads and writes already in the kernel are not abandoned, because it still has their buffers.

## Shared pools

ZFS datasets, btrfs subvolumes and overlays each have their own device number. Equal sizes can't mark a pool, since a rack's empty
disks are all alike, so the mount table decides. With that mended, a job that needed 512 MiB of 471 was refused in one run and still
admitted in another. A node that had not reported in time was given this node's free space, as if on another machine.
It now counts as on this machine if it has this host.
