# A second rack took parity from proven recordings

- **Found by** a model tester who wrote none of the code (bug 390). Two nodes in a new rack took 9+3 to 2+2. One took 4+2 to two copies, if a node of another rack had ever been removed.
- **Cause.** `Room.Cramps` was true whenever the racks could not hold a code and some other code fitted, and `Shrunk` counted every node that had ever left. So growth looked like loss.
- **Fix.** See [the policy](../racks-never-lower-parity.md). `Mover.KeepsAsSafe` asserts it before a move and again before its commit. A second seal that frees proven stripes at its commit now reads the new ones back first. Recordings with 2+2 are widened on 14 nodes.
- **Cost.** A new recording in racks of 14 and 2 survives three nodes, and the large rack only while there is room for its spare, where it survived two nodes or a rack.
- **Tests.** `TestTheFirstNodesOfARackTakeNoParity`, `TestNoGrowthLowersWhatARecordingSurvives`, `TestStripesOfTwoPiecesAreWidenedAndStillSurviveARack`, `TestNarrowerStripesAreNotCommittedOnceTheirDrainIsCancelled` and `TestASecondSealReadsItsStripesBackBeforeTheProvenOnesGo`.
