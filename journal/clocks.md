# One wrong clock

## The problem

With the admitter's clock 40 days ahead, or that of the node taking a request 40 days behind, a job was forgotten within a
minute, and its key made a second job and version. A job's ID held the submitting node's time, and the admitter pruned by
its own. This was shown with a build whose `time.Now` is shifted on one of four real nodes.

Reading every use of the time of day found the same kind elsewhere:

| Use | What one wrong clock did |
|---|---|
| job IDs and pruning | forgot keys early; listed jobs out of order |
| submission and start times | moved a job in the queue, and its tasks on every worker; gave durations of days, or negative ones |
| an ingest writer's term | ended every writer in each of the janitor's rounds |
| sweep notices | deleted them early, or kept them for weeks |
| a version's `created`, SQL's `now()` | gave a wrong answer, in the first case for good |
| certificates | a machine over a year out issued ones that others refused, or refused theirs |

Expiry of results already asked a second node. Leases, timeouts and the credential cache measure intervals on one
monotonic clock, and were safe.

## Options

Only the last was built. The others were rejected by reasoning.

- **Ask a second node before each deletion**, as expiry did. That is not enough: a stamp from a clock that is behind looks old to
  two right clocks. Asking at each stamp too would add a round trip to every submission.
- **Count ticks in the catalog.** It needs no clock, but stands still while the cluster is down, costs a steady commit,
  and gives no date to show.
- **Stop a node whose clock is out.** It turns a harmless fault into a lost node, and of two nodes neither knows which is wrong.
- **The median of three clocks**, compared at start and every 10 s, and carried on the monotonic clock between. A stamp costs no
  call, and setting the machine's clock does not move it. Deletions compare afresh.

## Details that mattered

With only two clocks in reach there is no median. `Bounds` then gives both: a life runs from the later to the earlier.
`Now` keeps to the last agreement if it lies between them, and with none takes the later, which errs towards keeping things.

A reading is known only to within its call's round trip. Taking the midpoint would give right clocks a small random offset,
and jobs of a few milliseconds wrong durations. We take the offset nearest zero that the call allows, so clocks that agree give exactly zero.

Each node asks the next few in order, not random ones, which on a large cluster would hold connections to many.

Certificates are now valid from 1970 to 9999, so they depend on no clock. Those of release 0.2.0 keep their dates.

## Not covered

Several wrong clocks [came later](bugs/136-wrong-clocks-outlasted-their-fault.md). A user's `created` and a backup's time come from one machine, and are only shown or
compared for equality.
