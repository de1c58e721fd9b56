# All the catalog's seats were in one rack

**Found by** a model tester. With nodes numbered along the racks, the loss of the first rack stopped every request.

**Cause.** Seats and the duties' homes went to the lowest numbers.

**Options.** Founding the catalog across racks was not built: a node names its rack only as it starts, and founders must agree on their roster before they speak. Upgraded and restored clusters need reseating anyway.
So founders and restores still take the lowest numbers, and the steward moves towards `chooseSeats` by its usual changes of one node. The rules of recovery and their model are unchanged. They use numbers only to order turns and break ties.

**Fewer seats can be safer.** "At most two a rack" does not by itself leave a quorum: racks with 2, 1 and 1 seats stop without the first. So the number of seats is chosen too: the most that can recover without any rack, or else the most that can run without it.
At first racks of many, 1 and 1 nodes got three seats. A recovery then needs all three, so a model tester stopped eight nodes by losing one and restarting another. There are now never fewer than four, and such a cluster depends on its large rack.

**What else assumed that seats stay on the first nodes.**

- A node with an empty disk knows only the founders. It now also asks one other node, drawn at random.
- Four founders that are set up afresh could found an empty catalog beside the real one, which no longer needs them. A would-be founder now [first hears from other nodes](wiped-founders-replaced-the-catalog.md).
- A rack was recorded only after its node was live, so the steward would have acted on half the racks. It is now recorded before.
- Each roster made every node close all its connections to members. On 75 nodes the spreading took 17 rosters, and a member's call failed with "the client connection is closing". Connections to members that stay are now kept.

**Measured** with a network namespace for each node, on three cores, in single runs:

| | Seats spread after | A whole read, once the first rack is lost | The same after a restart without it |
|---|---|---|---|
| 18 nodes in 3 racks, from 0.3.0 | 4.4 s | 5.0 s | 9.6 s |
| the same from 0.2.0 | 4.8 s, and 4.3 after a restore with loss | 1.5 s | 7.3 s |
| 75 new nodes in 5 racks, twice, before connections were kept | 29 s in one run | 3.4 and 1.5 s | 15 and 10 s |

In one run of 75, with another cluster on the same cores, the four remaining members lost their leader for some 8 s as the rack's 15 nodes started again. That was not traced, and [did not happen again](gaps-after-a-restart.md). On 18 nodes the longest gap then was 0.3 s.

**Cost.** Until the seats have spread, the first rack still matters. A full roster gives up a seat before it takes one, so it has five for a moment. A founder may wait 2.5 s for machines that are silent.

**Tests.** `seating_test.go` has the properties. `TestTheCatalogOutlivesItsFirstRack` and `TestCrashesWhileSeatsSpreadLoseNoCommit` run real members.
