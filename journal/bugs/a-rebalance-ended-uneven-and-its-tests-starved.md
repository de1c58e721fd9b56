# A rebalance ended uneven, and its tests starved

**Found by** `make race` on an overloaded machine, where four tests of the stores ran out of time.

**The timeouts.** Eight clusters that tick every 20 ms share one process and one race detector. With third copies, the 16 tests around the rebalance went from 490 to 678 CPU-s on four cores.
The test of racks was seen to fail because the first of its two rounds of repair took 36 s of its 20. The three of the rebalance were slow but did not fail again, so that they starved is an inference.

| Tried, one run each | Result |
|---|---|
| A cheaper tick: totals read with no goroutine, names parsed with no `Sscanf`, changed places read once a node | Kept. One test alone went from 49 to 38 CPU-s, but the 16 together still took 674. Presumably a starved loop just ticks more often. |
| A free list for sockets' buffers, since `sync.Pool` drops some under the detector | No gain: 39 CPU-s. |
| Three tests at once in a process, not eight | The 16 took 142 s, not 183. The racks were parted in 2.7 s, not 16.9. |

Running three at once is only in `not-taken/fewer-race-tests-at-once.diff`. It would lighten the load that these tests run under, and they had failed only on an overloaded machine.

**The bug.** In one of those runs `TestARebalanceWaitsForANodeAndOutlivesItsJanitor` ended with its nodes 21% apart. Keeping its stopped node away until it counted as lost did the same in 7 runs of 36.
A rebalance chose the disks first: the fullest of the fullest node, and the emptiest of the emptiest. If every piece on the one had its other copy on the other's node, nothing moved, and it ended.
The first guess, that a disturbed round was taken for the last, was wrong.

**Fix.** If the nodes are still uneven, a last pass moves single slices to the emptiest node that may take each. Then none of 108 such runs failed.

**Cost.** That pass looks at every node for each slice on a full one. It was not timed on a large cluster whose racks keep it uneven.

**Test.** `TestNodesAreEvenedThoughTheFullestDiskCanGiveNothing`.
