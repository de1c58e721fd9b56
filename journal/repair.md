# Finding and replacing lost copies

This describes format 1. [Storage for a year](a-year-of-storage.md) says what replaced it, and why.

## A rolled-back disk looks healthy

A dead node is easy. The hard case is one that returns with an old disk: its files are valid, its identity is right, and
nothing local shows that some are missing. A disk identity would catch only a wipe. So nothing tries to tell: every start
asks for an **audit**, and lost nodes, failed segments and drains get the same one.

The janitor walks the version records. Each has a bit for every node that it uses, and those that match are handed to
the other nodes in turn. The mending node asks the holders which files they have, by name and length. Each missing copy
is remade by the node that has the other, at up to 64 MiB/s a node, and one transaction switches the version. A version
that can't be mended is marked hurt and tried again; so is one in which a read or the scrubber met rot.

The cost is that an ordinary restart has every version on that node looked at. The bare walk of a million records took
35 s on a shared, busy machine, and the manifests come on top. I have not timed a whole audit at that size. A new janitor
starts it again from the beginning, and a second lost node waits for the first walk to end. These are the weak points.

The same 35 s showed that `cluster status` could not walk everything whenever a node was down. It now stops at 20,000
records, and says so.

## The audit misses what is not yet committed

A job writes a copy on node 1. Node 1 is wiped, restarts, and is audited: nothing is missing, because the job has not
committed. The job then commits a copy that doesn't exist, and nobody will ever look.

Asking every holder at every commit would put the slowest node on the critical path, and still leave a gap before the
transaction. Instead the janitor rewrites an **epoch** key before each walk, and every transaction that adds copies is
conditional on it. A writer that sees an epoch newer than itself asks its holders, and copies again what is gone. So each
copy is either committed before the walk, and audited, or checked by its own writer. A quiet commit asks nobody.
`TestPublishReplacesCopiesLostSinceTheyWereWritten` fails when the epoch is ignored.

## Never strike off a copy first

A copy leaves a manifest only in the transaction that adds its replacement. If both nodes of a piece are away, repair can
do nothing and the record stays, so the rows return with either node. It follows that declaring a node lost too early
costs only copying, which is why a minute is enough.

## Appends

The first version mended each version by itself, so a file shared by a hundred appends would have been copied a hundred
times. Versions of one name are now mended in order, and each borrows from the one before. Hurt versions are still
retried independently, and a redistribution moves one version, so both can still unshare files.

## Figures

Twelve local nodes on tmpfs, shared machine, `--repair-after 3s`, 1 GiB on the killed node. Two copies again after 7.1 s
with scattered mirrors and 21.3-21.6 s with paired, of which about 6 s is noticing and waiting. The paired case is the
throttle: one source at 64 MiB/s. Moving the same signal to all segments, which is not throttled, took 0.2-0.6 s.

## After a catalog restore

A manifest repeats its version's record, so the segments alone say which versions exist. Collection stops until every
node's manifests have been compared with the catalog. One that is newer than its record, and whose pieces all exist, is
adopted. A manifest doesn't say whether its transaction committed. So a result that was complete and checked, but whose
commit was refused in the seconds before the catalog was lost, can appear. Batches of an open ingest are recorded only in
the catalog, and those since the backup must be sent again.
