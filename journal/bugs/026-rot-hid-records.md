# One rotten bit hid committed records on every member

Found by a model tester that had written none of the code.

**How it showed.** A bit in the count of a bbolt leaf hid its last records. After a power cut, or a restart of another node, every member had that copy.
A version was gone, its number was given again, and its files were collected.

**Cause.** Seals show that the records found are right. Nothing showed that all had been found.

**Fix.** Each member keeps a tally, the sum of a hash of each key and its revision, in its own database. It works that out from etcd's index in memory, every 50 ms.
`verify` reads a database as etcd would at its start, and checks the tally, the seals, the revisions, the leases, and that history since the last compaction has no gap.
A founder runs it before it trusts a log, and copies the records and not the pages, so no fault in the file's structure is handed on.

**Weighed and dropped.** Comparing the logs of stopped nodes needs each to replay its log, and a third to settle a difference. A tally committed through Raft lets one rotten leader condemn every sound log.
Wrapping etcd's backend would checksum each change exactly, but etcd replaces the backend at each snapshot.

**What went wrong.** etcd's read buffer may repeat what is already in the file, and the first `verify` condemned every database for it. bbolt's own check of a file takes minutes and gigabytes
for a high bit in a page's overflow count, and a cursor loops for ever in a rotten inline bucket; `checkTree` avoids both.

**Cost.** A founder reads its records twice and rewrites them, where it copied a file and read once. With a million records a recovery took 29 s against 17, and a rejoin 7.4 s against 4.9 (`BenchmarkMillionKeys`, one run each, on a busy machine). One new key among etcd's settings, which earlier releases ignore.

**Limits.** A database that no member of this release has run on has no tally, so records already hidden at the upgrade are not missed. The changes of the last 50 ms before a cut are
checked only for gaps and against the log. Rot in a page's overflow count on a running leader needed [a later fix](leader-misses-rot-in-a-pages-length.md).

**Tests.** `TestRotIsRefusedOrHarmless` flips bits in each kind of field, and 40 at random (it has passed with 1,500). The tester's script asks the log whether the rotten node was chosen to found.
That was logged only on success, so a founder's failure is now logged with the same fields.
