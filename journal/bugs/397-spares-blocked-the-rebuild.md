# Spares and a rebuild waited for each other

- **Found by** a model tester who wrote none of the code (bug 397). With two nodes lost on disks 70% full, the disks filled, and the rebuild, ingests and removal all stopped.
- **Cause.** A spare was freed only once its stripes were whole, and they could not be made whole without its room.
- **Fix.** `yieldSpare` frees a proven version's spare on crowded disks, if a rebuild is due and each short stripe has just been read back and can be decoded. Stripes with no margin keep it until some disk is 90% full. Ranking spares last in the repair was not taken: a group holds spares and last copies alike, and labels don't tell them apart.
- **Cost.** Until the rebuild ends, a third loss finds no spare.
- **Tests.** `TestASpareGivesWayToARebuildOnlyIfItsStripesCanBeDecoded`.
- **More of the kind.** A model tester found that spares also stayed on full disks once a rebuild had crowded whole stripes into a rack. They now go when some disk is 90% full (`TestTheSpareOfStripesThatARebuildHasCrowdedGivesWayOnFullDisks`).
