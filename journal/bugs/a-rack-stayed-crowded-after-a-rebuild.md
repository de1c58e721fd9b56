# A rack stayed crowded after a rebuild

- **Found by.** A model tester who wrote none of the code (bug 165).
- **How it showed.** In racks of 3, 3 and 2, a lost node's files were rebuilt into the large racks. They stayed there after it had returned empty, or another had been added. One rack's loss then took proven rows.
- **Cause.** Racks were parted only when a share was compared, and only events on its own homes, or the hourly review, led to that. Nothing that says what is safe counted racks.
- **Fix.** A crowded group is due whenever some site can part it, whatever has happened. Status counts its bytes. Its versions are shown as unproven, are not proven, and keep their spares. A file that can still be read now waits for a node in a fit rack. The queue of rebuilds goes by the margin that status shows, which counts homes that are known to lack files.
- **Cost.** A drain can wait for a node that is away. A listing reads the manifests of proven versions while any stripes may be crowded. It can miss those that racks have just been named around, until their first move begins.
- **What else was weighed.** Withdrawing the proof in the record would have had every file read again after each such outage. Listing the events that free a site would have missed one.
- **Test.** `TestStripesThatARebuildHasCrowdedAreUnprovenUntilANodeReturnsToTakeThem`, `TestADrainWaitsForANodeRatherThanCrowdARack`.
