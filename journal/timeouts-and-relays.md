# Timeouts in one table, and the registry by relays

## The problem

Five packages each worked out their own timeouts, from the number of nodes in the settings that a node was started with. So a cluster that had grown kept its old
nodes' short ones, and the credential check's 2.5 s and a call's 8 s did not grow at all, though an election at 1,000 nodes takes up to 4 s. Under load, 0.2.0 took five healthy nodes
for dead, and [a thousand one-core machines did not start](thousand-machines.md).

The figures here are single runs of node processes on one busy 32-core machine, over loopback. **Nothing below has been run with packet loss, or on separate machines.**
The changes for busy nodes follow from reading the code, and each one's gain is not known.

## One table

`timeouts.For(nodes)` has them all, and every refresh of the registry tells the catalog's client the size. Three things keep the timeouts that they began with, and so are replaced when a step of 300 nodes is crossed:

- **Connections** are dialled again.
- **A lease.** Moving its keys to a longer one would change their revisions, and so break their fences. The node instead treats its claims as lost while the old lease still runs, and takes them again. It never counts as down.
- **Raft's election timeout.** Members restart in turn, under a claim, each only while all the others vote. Three did so in a test of 2.5 s, beside a stream of commits and with no recovery.

## A killed node

Calls to a killed node always failed at once, but its lease ran on, and so did whatever it led. With the first two nodes killed, the next job spent 3.73 s in the queue.
Now a node whose connection is refused reads the lease, dials once more, and revokes it: 0.02 s. The order matters, since the node may have restarted between.
A firewall can refuse too, so each node evicts each process once at most. A wrong eviction costs what a hiccup does, as commits are fenced by the lease itself.

## A busy node

- The first ping now goes on the HTTP/2 connection that is already open. It used to take one from the bulk pool, which is empty just when the peer is busy, and so needed a TCP and a TLS handshake through the same queues.
- A peer may be silent for three times the longest silence that it broke in the last 30 s, up to 6 s. One that stops without warning is still noticed in 2 s. Asking third nodes, as SWIM does, was not built: it is more traffic just when
  links are full, and a partial cut needs this node's own view.
- A node stopped renewing its lease after 1.5 s without a reply, until a further call succeeded. That guards against one that can send but not hear, but also killed one whose inbound link was merely full. It now waits the lease's 3 s.

## Commits in a burst

Every read waits for the commits before it in the log. A commit that took over 250 ms was sent again through another member, and each copy went into the log, so a slow disk multiplied its own load. The wait is now three times
the recent commits' time. Commits of over 16 KiB share 128 KiB in flight on each node, and queue for that before taking one of the 64 slots, so pins and acknowledgements pass them.

Calls move to whichever member answered first, and each move began every watch again. That may be why a follower of the queue stalled for a minute in bursts on 12 nodes, which was not traced. A watch now gets a second before it is moved.

## Relays

Each join was an event for a thousand watchers, and each joiner read 2,000 records from the leader. Now only nodes 0 to 37 watch the registry. The rest ask one of 32 relays for the changes after their revision,
in a call that waits. A relay that has not heard from the catalog for half a lease refuses, so that its silence is not taken for calm. Its callers then try a stand-in, and then the catalog, from the same revision.

One level is enough for 1,000 nodes, and has no chain to repair. Gossip would give no ordered revisions, which `Join` and the edits of the registry wait on.

The relays also pace a cold start: a node leaves the catalog alone until its relay has joined. So the members elect a leader with 38 callers, and the others follow 10 ms apart, not 40. A node also asks its own member
who leads, where it used to dial each in turn, so it makes two handshakes at most instead of up to six.

| 75 nodes | |
|---|---|
| `cluster start`, new or stopped | 1.6 to 1.9 s |
| Jobs at an MTU of 1,500: quiet, with one relay killed and its stand-in paused, and with two members killed | all committed, and no task was redone |
| Nodes counted as down without cause | none |

One start of 300 took 22 s, on 24 cores with a load average of 366, and no lease lapsed. A thousand were not tried.

## Who does what on a large cluster, as built

| What | Where |
|---|---|
| The admitter, the janitor and the node that replaces the catalog's members | From 12 nodes, each has a home of its own, which takes the duty back when it restarts, or 30 s after it lost it. Sound nodes take it from one that is slow or flapping. The homes are nodes 6 to 8, or are spread over the racks. |
| News for every node: joins, losses, full disks, dropped files | Nodes 0 to 37 watch the catalog. Nodes 6 to 37 pass the changes on to the rest, each of which has one such **relay** and a stand-in. |
| Whether new files are committed, and old ones freed | Nodes ask the janitor, which reads the catalog once for all who have asked in a second (four on 1,000 nodes). Without a janitor, each reads for itself. |
| Calls to the catalog | Its followers share them. |
| Load and free space | The admitter asks 80 nodes a second for their load, and a node that plans gets the new reports from its relay. About 64 segments publish their free space, and any others that are short of it. |
| A start | Each relay lets one of its nodes join at a time, so the catalog is never asked by more than it can answer. |

With five or more members, each node calls one sound follower, and otherwise the leader. A follower catches up before it answers, so reads see the latest commit, and it passes on renewals in batches.
A node whose member is silent or behind turns to the others, which are dialled at a bounded rate.

Nodes 0 to 37 learn who is up from the catalog. The rest learn it from one of nodes 6 to 37, or from the catalog while theirs and its stand-in are down.
When a whole cluster starts they wait for those, and then join in turn.
