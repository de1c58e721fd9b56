# Two gaps in the catalog's service that did not happen again

Two runs of 75 nodes on a few shared cores had gaps: [30 s after a restart](slow-audits-and-two-tests-that-failed-once.md), and [8 s as a rack returned](catalog-in-one-rack.md).
Seats over racks and the leader's timing of leases were new, and so were suspected.

Each node had a network namespace, on four cores of a machine with a load of 40 to 110. Two clients ingested, and two nodes were asked for a listing ten times a second.
Nodes were numbered across the racks, so that 0.3.0 could lose a rack too. The table has the longest wait for a listing, in seconds, for each round. The builds ran one after the other.

| | 42 nodes in 3 racks: 0.3.0 | now | 75 nodes in 5 racks: 0.3.0 | now |
|---|---|---|---|---|
| All restart | 1.7 | 1.8 | 3.6, 5.8 | 4.8, 5.8 |
| A lost rack returns | 0.4 | 0.2 | 0.3, 0.4 | 0.7, 0.9 |
| All restart without a rack | 4.7 | 4.4 | 6.6, 6.6 | 6.4, 6.2 |
| That rack returns | 0.5 | 0.7 | 0.7, 2.0 | 0.8, 1.3 |

Each restart took one recovery, and each return none. No node was counted as down meanwhile.

Neither gap appeared, so nothing was changed, and their causes are still unknown. This load was light and ran no jobs.
