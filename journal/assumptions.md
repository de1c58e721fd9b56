# What the code assumes, and what a reading found

Random faults find what happens often. This was a reading of the catalog, storage, job, exchange and SQL wire code by
someone who wrote none of it, asking at each step what follows from a pause, a repeated or late request, an unknown
outcome, a wrong clock or a restart. The arithmetic, the planner, the file formats and the SQL compiler were not read.

## Found and fixed

| Flaw | How it was known | Now |
|---|---|---|
| Two nodes kept the only catalog on one | a note in the manual | three is the least, for a drain too |
| Three nodes lost commits to a rollback beside a laggard | a note in the manual | a starting member waits for all three ([catalog-amnesia.md](catalog-amnesia.md)) |
| A removed or replaced node's certificate opened everything | a note in the manual | withdrawn, below |
| A restore revived users removed since the backup | a note in the manual | it stops until told whose accounts come back, even if there is one |
| A late driver rewrote a finished job, which then named version 0 | read; the test failed before the fix | `Publish` succeeds only for the call that commits |
| A result starting after the year 9999 could be written but not read. It could not be dropped, and stopped listing and every walk of the versions, repair's too | read, then seen on a cluster | a record must read back before it is published |
| After a restore, a new version could take the number of one not yet recovered, whose files then went | read; the test failed before the fix | no version is made until reconciliation ends |
| After a restore, removing a lost node waited for reconciliation, which waited for that node | read; the test hung before the fix | a lost node that is draining is passed over |
| Nodes with fresh settings and their catalog out of sight founded a new one, which would collect every file | read | a node with segments never founds |
| One wrong clock expired `--keep` results early | read | two clocks must agree, at both ends |
| A commit whose node died before telling the witnesses stayed unwitnessed in an idle cluster | read | the leading member witnesses whatever is new |
| A panic in a driver would stop each node that was given the job | read | it fails the job |
| A catalog outage over 45 s failed running jobs as it ended | read | not counted. No test; by hand, a job outlived a pause of all members for 70 s |
| A computed copy with no twin, lost from a live node, failed its job after 45 s | read | a new run |
| A batch whose connection timed out was called invalid, and so not resent | read | unavailable |
| A request in hand when its node stopped could be answered "cancelled", which no client retries | removing the node that served the removal | unavailable |
| The founder's mark was not synced, though the removal of `fresh` was | read | synced. No test |
| SQL: a drop took effect though a later statement of the same query failed; one deferred to `COMMIT` took newer versions; settings in the startup message were ignored | the protocol's rules for implicit transactions | as PostgreSQL |

`Publish` had been made repeatable, for a caller that never repeats it, and so could
not tell a retry from a rival. The lesson of the year 9999 is that one bad record stops a walk of all of them.

For the unreadable record, 2,720 submissions with extreme rates, bands, times, codings and options went to a
four-node cluster, and as many strided reads. 1,067 jobs ran, the rest were refused as invalid, no node panicked, and that
record was the only finding.

A wrong guess: that a pipe's fingerprint, from its first bytes, could make a longer stream pass as already saved. Pipes have none.

## Fixed afterwards

| Flaw | Now |
|---|---|
| A call on a dead connection to a live peer waited for ever | it is sent again ([dead-connections.md](dead-connections.md)) |
| Files were deleted, and jobs reported, on the strength of commits not yet witnessed | no reader sees one ([catalog-amnesia.md](catalog-amnesia.md)) |
| A restore on an old node didn't know of nodes added since the backup | every node notes them on its disk, and registers them when it joins a restored catalog. If a manifest still names an unknown node, reconciliation stops and deletes nothing |
| Near 8,000 appends, a repair would pass the limit on one transaction | an append is refused at half of that limit. The limit in bytes comes sooner on a wide cluster: at 929 appends on 1,000 nodes |
| Several drops in one SQL transaction committed one after another | one commit; too many for one are refused, and none is made |
| A job by anyone could rebalance a signal that its owner had placed by hand | below |
| A full catalog refused every commit without a delete, such as a job's start, a change of roster and the marks that repair works from. This was read, not seen | it refuses only new ingests, batches and jobs |

A repair could have rewritten only the use keys that it changes. But a move or a purge would still touch them all, and
n appends that are all kept make n^2/2 such keys, so a limit was needed anyway.

**Who may rebalance.** Never moving a signal placed by hand would rule out the planner's best case, since `--on-segments` is
how most packed signals arise. Letting anyone's job move it contradicts "only the owner may move it". So the owner's or an
administrator's job may, and it counts everybody's uses. Others' jobs spread such a signal for themselves alone. The cost is
that a popular packed signal stays packed until its owner runs a job or `redistribute`. A signal with the default
distribution is packed only by accident, as when the cluster has grown, and the planner may move it for anyone.

## Tried on a cluster

Four local nodes on a shared machine, once each.

| Case | What happened |
|---|---|
| A running job's input is dropped, and its name ingested again | the job finished. It could not be verified, its input being gone |
| The input of six jobs expires while three are queued | all finished; the first and the last had the same checksum |
| The whole cluster restarts with 2 jobs running and 22 queued | all 24 finished, each as version 1; the one verified was right |
| The catalog's quota, in a build with 12 MiB and 10 s of history | new work was refused clearly; reads, drops and a restart worked. Room came back 21 s after the drops, once history was discarded, and the message now says to expect a wait |
| Defragmenting, in that build | two members' files went from 21 to 8 MB. The third's stayed, as a leader's should. On a full disk it logs an error |
| Every catalog disk fills (300 MB of tmpfs each) | two members ended, and the error named them. No data was deleted without a majority. A second after room was made it served again, with every acknowledged ingest listed |
| SQL's limits on memory, a value, a statement, nesting, time, sessions and one user's SELECTs | each gave its error, or waited its turn |

## Withdrawing a node's certificate

A list of serial numbers would not do: a local cluster issues a new certificate to a wiped node without asking the
catalog. So a certificate carries a generation, which `cluster replace` raises, and the list gives each node's oldest good
one. It only grows, and so copies merge in any order. It travels in the roster rather than the registry, because a node
must know it before the catalog runs. HTTP checks it at each request, callers at each handshake, and a member closes the
connections that it has.

## Assumptions checked

"Source" means that the lines were looked up in Go 1.26 or etcd 3.7.4. The others rest on documented behaviour and on
this project's tests.

| Of | Assumed | Basis |
|---|---|---|
| etcd | `Term()` and `AppliedIndex()` are those of the last entry applied, not Raft's present term | source; not after a snapshot, below |
| etcd | `CutPeer` drops a peer's messages both ways on streams; all other Raft requests carry `X-Server-From` | source. It lets snapshots out, which only a leader sends |
| etcd | our interceptor runs after the checks for a learner and for a leader | source |
| etcd | the log is synced unless `UnsafeNoFsync` is set | source. Its note of what is committed is not |
| etcd | `StrictReconfigCheck` is off in a bare `ServerConfig`. That is wanted: a wiped member must be removable at once | source |
| etcd | a comparison over an empty range sees revision 0, and one over a range must hold for every key | source: `applyCompare` |
| etcd | a read-only transaction, and a list of members that asks to be, are linearizable | source: `Txn`, `MemberList` |
| etcd | a nested transaction's conditions and leases are checked before any change, and it shares the limit on operations with its parent | source: `txn.Txn`, `checkTxnRequest` |
| etcd | a watch never splits a revision, and reports progress only when it has sent everything | source: `eventBatch.add`, `progressIfSync` |
| etcd | a stream that needs a leader ends some election times after it is lost | source: `monitorLeader` |
| etcd | a new leader starts every lease afresh; the least lease, 1.5 election times, is under ours | source: `Promote`, `MinLeaseTTL` |
| etcd | a renewal gives 0 only for a lease that has gone. A deposed leader may still renew one, so only fences are relied on | source: `LeaseRenew` |
| etcd | a repeated change of members gives one of the errors that we take as done. An ID is a hash of the address and the second | source: `toGRPCErrorMap`, `computeMemberID` |
| etcd | history is cut every five minutes, by the leader alone | source: `Periodic` |
| net/http | a failed `RoundTrip` waits for its write loop, so a body may be freed after it. After an early reply it may not have, but buffers are never unmapped and that copy is never counted | source |
| net/http | deadlines set by a handler are cleared once the body is read, and between requests | source |
| net/http | a request with `GetBody` and an `Idempotency-Key` may be sent twice. A second write of a file meets `O_EXCL`, which no caller takes for success | source: `isReplayable` |
| net/http | a body shorter than its `Content-Length` is an error | source: `transfer.go` |
| net/http | the path that is tested for `/node/` is the one that is served | tried as a user, in five spellings: refused or redirected |
| crypto/tls | `VerifyConnection` runs at handshakes only, resumed ones too, and so withdrawal is checked apart from it | source: its comment |
| x509 | dates are compared with the checker's clock. Ours run from a year ago for a century | source; tried with an expired user's: "expired certificate", after 2 s |
| files | a new name needs its directory synced | fsync(2); `cluster init` was traced |
| files | a rename replaces in one step | rename(2) |
| files | Go repeats a short write until it ends or fails | write(2); source: `Pwrite` |
| files | `O_DIRECT` can be switched by `fcntl`. Where it is not offered or is misaligned, it gives `EINVAL` or goes through the cache | open(2), fcntl(2); a cluster ran on ramfs, which refuses it |
| files | direct I/O from private memory must not meet a `fork`, and a node starts its member at any time | open(2); source: Go clones with `CLONE_VM`, so no page is copied |
| files | `fallocate` may be refused, and a segment then relies on its writes' `ENOSPC` | fallocate(2); ramfs |
| files | `fallocate` sets a file's length, so a segment reserves one byte less, and an unfinished file on an old disk is short. A power cut may still tear one of full length: nothing refers to that, and a restore finds it by its checksums | fallocate(2); tried on ext4 |
| files | `FADV_DONTNEED` spares dirty pages, so `check` reaches the device only because files are synced | posix_fadvise(2) |
| files | closing any descriptor of a file drops the process's lock on it | fcntl(2) |
| SQLite | NaN becomes NULL, so it is held as text, which sorts above all numbers | source: `sqlite3VdbeMemSetDouble`; its page on datatypes |
| SQLite | an explicit `COLLATE` wins, the left one first | its page on datatypes |
| SQLite | `Omit` is honoured for a table function's arguments | its page on virtual tables: for the first 16 |
| SQLite | a statement stops when its context ends, and its memory is capped | source of go-sqlite3 0.38: every 1,000 steps; tried: a 300 ms limit took 349 ms with the login |
| PostgreSQL | bytes sent ahead of TLS are dropped; after an error, messages are skipped until `Sync`; a wrong cancel key is ignored; portals end with their transaction | the manual of 15, "Message Flow" |
| PostgreSQL | channel binding is `tls-server-end-point`, and a client that says it saw no offer of it is refused | the manual; source of scram 1.4; tried with libpq 18 |

"Not looked up" and "documented" mean from memory. Man pages are those of Linux 6.03, and SQLite's pages those of 3.40, which is older
than the engine.

### What looking them up found

| Assumed | Really | Now |
|---|---|---|
| etcd: a snapshot sets `Term()` | it leaves the old one, so a read just after could have witnessed too low a mark | such a member answers nothing until it has applied an entry. No test |
| etcd: a lease request can be repeated under one number | a late copy makes the lease again once it has run out, without its keys, and the node never learnt that it counted as down | each copy has its own number |
| etcd: a learner is promoted once it has caught up | at nine tenths of the leader's index | the node waits for its log to reach a mark. No test |
| etcd: cutting the known peers confines a member | it dials any that it then learns of from the log | they are cut too, within a tick. No test |
| etcd: Raft's streams have a read timeout of 5 s | it is set in `Transport.Dial`, which net/http passes over for `DialContext` | the kernel ends them ([dead-connections.md](dead-connections.md)) |
| etcd: a member that returns is sent what it lacks once | once for each heartbeat that it answers, until its log's end is found | it drops the backlog (the same page) |
| etcd: a failed send ends a watch | only if gRPC failed it | the stream's context is ended too |
| Raft: a member whose committed entries were undone fails | it acknowledges entries that it lacks, and its leader panics | it is rebuilt ([catalog-amnesia.md](catalog-amnesia.md)) |
| The reply to a request for protocol 3.2 holds a minor version, as the manual and pgproto3 say | PostgreSQL's source sends the whole version. libpq 18 with `max_protocol_version=latest` could not connect; pgx takes either | the whole version |
| Startup options are split at spaces, and any that the server reports may be passed over | a backslash escapes, and dashes work. `-c timezone=Europe/Berlin` was silently ignored, and `target_session_attrs` failed | parsed, or refused |
| A portal can be fetched until its transaction ends | not once that has failed | refused |
| pgtype keeps a binary numeric's scale | not that of zero | read from the bytes |
| 16 KiB is a whole number of pages | arm64 may have 64 KiB, and madvise(2) rounds a length up, so a trim could zero part of a live buffer | the page size. Not run on such a machine |
| renameio makes a file durable, with the mode given | it syncs no directory, and keeps an old file's mode. A power cut could undo `cluster init`, `cluster replace`, a backup or an export | `internal/base/disk`. No test cuts the power |
| A failed `fsync` is never retried | writers that waited behind a failed sync of the directory made their own, and fsync(2) reports an error only to descriptors that were open | they all fail |
| `statfs` counts in `f_bsize`, and always gives a size | the unit is `f_frsize`, and fields may be 0. On ramfs a job was refused for "0 B free" | both. No file system with two units was at hand |
| `fallocate` works in `TMPDIR` | `verify` would have failed, and blamed the disk's size | it goes on; tried on ramfs |
| A handler's panic would be seen | net/http recovers it and tells `ErrorLog`, which was at debug level | an error. Broken handshakes come the same way, and stay at debug |

374 queries and parameters at the edges (overflow, NaN, negative zero, collation, each type in text and binary) went to us and to
PostgreSQL 15. 264 matched at first, and 348 with lists of all our types and the scale of zero. Of the other 26, 16 are refusals, 4 differ in the
SQLSTATE, and 6 are known: the digits of a `real`, which zero `min` keeps, and an operand that is skipped.

## Defaults

Each option in `--help` of the main commands, and each caveat in the manual, was read for a way to a wrong result, a loss or an entry.

| Default | Harm | Now |
|---|---|---|
| `psql "$(chirpdb cluster url)"` | the password was in the process's arguments, for anyone on a shared machine | the string names a `passfile`. Tried with psql 15 and 18, psycopg and SQLAlchemy |
| The README kept its cluster in `/tmp` | a restart may empty it | `$HOME` |
| `--append` keeps every version | below | a second limit |

**Appends.** The limit of about 4,000 could not be reached. Closing an append named every earlier owner to the collector, and files
that several versions share never balanced its sums, so each node loaded n^2/2 manifests. On three local nodes of a shared machine,
through the command:

| Appends | 0-200 | 400-600 | 600-800 | 1,600-1,800 |
|---|---|---|---|---|
| ms each, before | 156 | 283 | 1,307 | |
| after, with less load beside it | 81 | 99 | 80 | 279 |

The n^2/2 use keys remain. At 1,942 appends each member held 2.1 GB, recent history included, so 4,096 might take 9 GB. An append is now
refused once versions times appends pass 2^21, with the advice to drop older versions. Dropping them unasked would take versions that
users have named. One key for a whole chain would be the real cure, and was not built. Both refusals are tested on made-up records, not
by that many appends. A run that dropped the old version after each append slowed to 0.9 s by 800, and the cause was not looked for.

Left as they are: two VDIF threads are taken for polarisations, and GUPPI's coding under 8 bits is guessed, since the files don't say
and options overrule both. A host that was listed twice could hold both copies of a row, so that is now refused, except on
loopback. Placing round it would have needed machines in the writer, the repairer and the catalog's steward. Two names for
one machine still pass.

## Still open

- SQL clients don't know what is withdrawn, nor do Go and Python clients whose directory was copied before. Clients could learn it
  from replies, but then an old machine could tell them that every other node was withdrawn.
- etcd has no hook to check the certificate of a peer that it calls. A replaced node's replica now leaves Raft before the withdrawal,
  so the old machine is not called, unless it takes an address that a present member has.
- A wiped node knows only the withdrawals in its settings until it first hears a roster.
- After a restore, a node newer than the backup is missed if it stays down, and so does, or was wiped, every node that had heard of it.
