# Files that a node could not open counted as copies

A node was run once by root, and then by its own user again. Status showed two copies, and `cluster maintain` called the other holder safe to stop.
An audit compared only the two indexes, and a survey only each file's length.

A mount now opens every file, and so does a survey. One that is denied counts as rotten, and is replaced by a rename, which needs only the directory.
A share with any rotten file no longer matches its other home, so the audit lasts until it is mended. No note is left on the disk, since the next mount looks again.

Looking only at the last mount's probe would have cost nothing, but misses files that were copied in or changed by hand.
Opening them all makes the comparison of 170,000 files take 2.0 to 2.2 s, against 0.5 to 0.7, with a warm cache (`BenchmarkLargeSegment`). Reads and writes don't wait for it.
A cold hard disk must read the inodes, which was not timed.

A disk that could not be written was also shown as "no such file or directory". The error of making its directory went only to the log, and `statfs`'s
then overwrote whatever a mount had found. A failed segment now keeps its first cause, and is told why it has no directory.
