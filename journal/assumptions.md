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
| A restore revived users removed since the backup | a note in the manual | it stops until told whose accounts come back |
| A late driver rewrote a finished job, which then named version 0 | read; the test failed before the fix | `Publish` succeeds only for the call that commits |
| A result starting after the year 9999 could be written but not read. It could not be dropped, and stopped listing and every walk of the versions, repair's too | read, then seen on a cluster | a record must read back before it is published |
| After a restore, a new version could take the number of one not yet recovered, whose files then went | read; the test failed before the fix | no version is made until reconciliation ends |
| After a restore, removing a lost node waited for reconciliation, which waited for that node | read; the test hung before the fix | a lost node that is draining is passed over |
| Nodes with fresh settings and their catalog out of sight founded a new one, which would collect every file | read | a node with segments never founds |
| One wrong clock expired `--keep` results early | read | two clocks must agree, at both ends |
| A commit whose node died before telling the witnesses stayed unwitnessed in an idle cluster | read | the steward witnesses whatever is new, each second |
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
| Files were deleted, and jobs reported, on the strength of commits not yet witnessed | those two readers tell the witnesses first |
| A restore on an old node didn't know of nodes added since the backup | every node notes them on its disk. If a manifest still names an unknown node, reconciliation stops and deletes nothing |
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
| etcd | `Term()` is that of the last entry applied, not Raft's present term | source |
| etcd | `CutPeer` drops a peer's messages both ways on streams; all other Raft requests carry `X-Server-From` | source |
| etcd | our interceptor runs after the checks for a learner and for a leader | source |
| etcd | the log is synced unless `UnsafeNoFsync` is set | source |
| etcd | `StrictReconfigCheck` is off in a bare `ServerConfig`. That is wanted: a wiped member must be removable at once | source |
| etcd | a comparison over an empty range sees revision 0; a read-only transaction is linearizable | documented |
| net/http | a failed `RoundTrip` waits for its write loop, so a body may be freed after it. After an early reply it may not have, but buffers are never unmapped and that copy is never counted | source |
| net/http | deadlines set by a handler are cleared once the body is read, and between requests | source |
| net/http | a request with `GetBody` and an `Idempotency-Key` may be sent twice. A second write of a file meets `O_EXCL` | documented |
| crypto/tls | a handshake is checked once, and so withdrawal is checked apart from it | documented |
| files | a new file needs its directory synced; `O_DIRECT` and `fallocate` do not replace `fsync`; a failed `fsync` is never retried | documented; the code does each |
| files | after `fallocate` a torn file has its full length. Nothing refers to one, and a restore finds it by its checksums | documented |
| SQLite | it stores NaN as NULL, and users' values reach it only as bound parameters | documented; the engine holds NaN as text |
| PostgreSQL | bytes sent ahead of TLS are dropped; after an error, messages are skipped until `Sync` | documented; the code does both |

## Still open

- Users' programs, and Raft's own outgoing connections, don't know what is withdrawn. An old machine that still holds an
  address they call can pose as a node: to Raft, until its replica is removed.
- A wiped node knows only the withdrawals in its settings until it first hears a roster.
- A backup with one account is restored unasked, even if that administrator has since been removed.
- A member rolled back during one election could vote twice in it, and most reads can still see a commit that is not yet
  witnessed ([catalog-amnesia.md](catalog-amnesia.md)).
- A restore on a node with an empty disk knows only the nodes in its settings and the backup. A version that lies wholly on
  newer nodes, manifest and all, is then not noticed.
