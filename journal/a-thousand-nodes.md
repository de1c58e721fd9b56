# A thousand one-core nodes

## The problem

A thousand one-core machines [had never started](thousand-machines.md), and the storm that stopped them had not been traced. It shows on one machine, once the catalog's six machines, the **seats**, are held to a part of a core:

    bench/many/many_nodes.py bin/chirpdb --nodes 200 --share 0.1 --late 10 start

1. If the relays had not joined in 8 s, every node stopped waiting for its turn.
2. Each then greeted the seats.
3. A late answer brought pings and questions, each on a new connection, whose dial outlived it.
4. The handshakes starved the members.

In a study with 299 nodes, a seat reached 6,254 connections. Of 49,600 dials to seats, 26,600 were pings and 6,900 questions.

The rule that we built on is that **a slow member gets fewer callers, never more**. Gossip would have saved only the renewals, about 2% of a follower's core, and fencing would still have needed leases.

## The changes

Counts are for each node that has a relay, on virtual time, among 96 nodes before and 72 to 96 after (`faults/sim/growth_test.go`). The first row comes from the tests of `rpc`.

| Change | Counted | Before | After |
|---|---|---|---|
| Pings and questions go on the open line, and then on one spare. Nothing is dialled again while the peer has a handshake waiting (`rpc/spare.go`). | Connections to a peer that stalls for 15 s | 16 | 2 |
| A node awaits its turn while its relay answers, and asks that about a silent catalog (`host/relay.go`). | Greetings to seats, in a start with the seats 20 s late | 10.8 | 0 |
| The same | Readings of the whole registry on the seats | 0.8 | 0 |
| A relay holds the call for a turn until it has joined. | Such calls in those 20 s | 63 | 8 |
| A join's reads share calls, and the roster and the groups' places come from the relay. | Reads of the catalog in a start | 27 | 11 |
| A node rests 1 ms for each node between its calls for changes. | Such calls a second at 1,000, at most, by arithmetic | 5 | 1 |
| A node keeps the witness of its address. | New peers in 12 s, if it listens on every interface | about 5 | 0.1 |
| A panel of clocks has fixed places, unless one of those is out. | Panels that one loss changes among 1,000 | most | 4 |
| The janitor ends 64 audits in a commit. | Its reads, and its commits, after a start | 1 and 1 | under 0.1 |
| The janitor asks every node for the holders of all the groups that are sought (`repair/holders.go`). | Rounds of calls for 100 shards | 100 | 2 |
| A node dials no further member for one election timeout after its own has said that it has no leader. | Dials in an election | 3 | 0 |

- A node whose relay fails reads from the catalog only once it has itself been in touch for half a claim. Otherwise each long election would end with every node reading the whole registry.
- Raft's tick is a tenth of the election timeout at every size, and etcd's probers are gone. They made 15 handshakes a second among six members, by arithmetic. Neither gain was measured alone.
- The budget for dials is gone. It let a node dial four of the six members at once, so it hardly bound. `BenchmarkSlowLeader` made 71 connections with it and 52 without.
- The waits for a dial, between dials and before asking around grow with the size, and no longer with its square or fourth power. At 1,000 nodes the first pause is 0.1 s, and was 6.4. Claims, elections and calls are as they were.

A join is not yet one read and one commit. Its eleven reads lie in seven packages, several of which must read after the claim. It has a lease and two or three commits.

## On real processes

Single runs on three cores, with the seats 10 s late:

| Build | Nodes, and a seat's share of a core | Serving | Most connections on a seat |
|---|---|---|---|
| 0.4.0 | 119, 0.06 | none in 45 s | 2,854 |
| The spare connection alone | the same | none in 45 s | 537 |
| All the changes | the same | **74** in 45 s, and rising | 327 |
| All the changes | 200, 0.1 | all in 26 s | 315 |

The study's build served none of those 200 in 60 s, and with only the relays' change served 299 in 39 s.

On 16 cores, with each seat at a quarter of a core. These are single runs, most of them before the last two changes in the table, and the other nodes had 1.4 to 2.4% of a core each.

| | 600 nodes | 1,000 nodes |
|---|---|---|
| All serve, from a start together | 17.6 s, and 11.3 with all the changes | 47.6 s |
| After all were killed | 14.4 s | not run |
| Most connections on a seat, in a start | 280 | 420 |
| Sound nodes counted as down, in a start | 0 | **3** |
| The leader killed, beside jobs and ingest | none counted as down | not run |

The 1,000 filled the 16 cores: joins slowed from 70 a second to 2 as more nodes ran. We take the three for starved, but did not prove it. Two of 125 on three cores fared the same.

Among 70 nodes on three cores, the leader was killed and then seven were cut off for 12 s, beside 117 checked jobs and 91 ingests. None failed, no sound node was counted as down, and the seven were back 1.5 s after the heal.
Among 600, with all the changes, the leader was killed and then 60 were cut off for 20 s, beside 858 checked jobs and 68 ingests. None failed, and no sound node was counted as down.
The 60 were back 2.6 s after the heal, when a seat had 500 connections and 32 warnings said that a node could not be called. The leader used nearly all of its quarter of a core, at 13 jobs a second.

In an earlier run of 600, other work took the cores just as the cut began, and over half of the nodes were counted as down at some time. That run says only that starved nodes dial every member: a seat reached 689 connections.

## What did not pay

- **Loops that wake together.** An idle node takes 1.5 to 2% of a core, and nearly half of that is waking and going back to sleep. Putting a dozen polling loops on one beat gave 15.5 ms a second for 17.0, in two clusters side by side.
  That would have changed the timing of every duty for a tenth ([the patch](not-taken/loops-that-wake-together.diff)). The rest is flat: the kernel's counters 12%, judging health 8%.
- **A scattered stand-in for a lost clock**, as the study had. It could put three of the five clocks in one rack, so such a panel is spread over the live nodes instead.
- **A witness that keeps its connection to the node.** It would save a handshake in 2 s, but would go on reaching the old process after a name had been given to a copy.

## The catalog's size

Neither aim was reached: a restart in 20 s for each million versions, and room for ten million. `go run ./bench/year bin/chirpdb DIR restart 300000` took 21 s on three busy cores, with 2,065 bytes a version. So 8 GiB holds about four million of those.

| Seconds | Step |
|---|---|
| 3 | The nodes read their logs. The benchmark's commits are huge, so this is too long, and two nodes read theirs again every 4 s. |
| 12 | The founder copies its database (1.6 processor seconds), verifies it twice (3.7), and builds etcd's index twice (about 5). |
| 2 | It sends the others a copy. |
| 4 | They build the index, and verify. |

What we would build, in this order:

1. Put `checkedHistory` under the store without a second index, and parse records in `verify` without copying them. That is about a fifth.
2. Let a member whose own database has the founder's tally keep it, verified beside the founder's. The steps that now follow each other would then overlap, which the aim needs.
3. Pack values with a fixed dictionary, under a new migration's name. Most of a record is the names of its fields, and a holding repeats its version's root. Old records could stay as they are.
4. Only then raise the quota. A member already takes 1.5 GB of memory for each million versions.

## What is left

- When a group moves, every node lists one stamp for each segment that has had a move. That could go by the relays too.
- The relays are nodes 6 to 37 by number. If those are removed, the nodes that they served call the seats.
- The admitter and the janitor each have a connection to every node.

## What only 1,000 machines can say

1. Do all serve within 60 s, from a start together and after a power cut, when a seat's packets cost it most of its core?
2. Is any sound node counted as down when the leader dies, or a tenth is cut off and healed, beside jobs and ingest?
3. How long does a job of 2^33 samples take, even and packed, with a tenth of the machines hogged?
4. What share of the rate among 16 does each core keep, and where does its time go?
