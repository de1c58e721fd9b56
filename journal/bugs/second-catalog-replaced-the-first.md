# A second catalog replaced the first

- **Found by.** A model tester who wrote none of the code (bug 202).
- **How it showed.** All system disks were reinstalled from their first images, and booted twice before the sample disks were mounted. The empty catalog outranked the real one, whose logs were deleted.
- **Cause.** Logs were ranked by position, whichever catalog they were of.
- **Fix.** The copy of the roster in a home says whose its logs are. A node never reads, changes or clears a rival's home, and stops if one appears. At its start, a catalog whose logs have no event and no signal is set aside in `lost+found`. If both have been used the node refuses to start. Founding also [needs leave](copied-marks-founded-a-second-catalog.md).
- **Cost.** A small file is read before each use of a home. No format changed.
- **Other options and wrong guesses.** Always refusing would keep a cluster down over an empty catalog. Always preferring the older would undo months of a second one when old disks are plugged in. An origin in each log would be more exact, but existing logs have none.
- **Tests.** `TestAnUnusedSecondCatalogGivesWayToTheFirst`, `TestANodeWithTwoUsedCatalogsKeepsBothAndRefusesToStart`, and the model `host/model/founding.pml` (435,072 states).
