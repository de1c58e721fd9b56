# The collector deleted whatever the catalog did not list

**Found by** model testers that had written none of the code, as the last step of several losses: a catalog that had gone back or rotted was believed, and the files that it lacked were deleted within a minute.

**Cause.** The absence of a holding was taken for its drop.

**Fix.** The commit that deletes a holding notes its owner, in one of 16,384 buckets that each keep their last 64. A labelled file with no holding and no note goes to `lost+found`, with its owner's unlabelled files, and `catalog found` lists it with or without a restore. If the catalog comes to know it again, the next start links it back. A key for each holding would need an index by age, and a search's thousands of results would crowd out the rest.

**Cost.** Up to 22 MB of catalog. One more read for each holding freed, and one for each round of a collector that has something to delete. Files that an earlier release had dropped and not yet collected go to `lost+found`.

**Limits.** A file is known to be committed only once it is labelled: within a tick, or 30 for an open ingest, and again after its index is lost. Before that it can't be told from a failed job's. One note covers all of a job's results.

**Test.** `TestFilesThatTheCatalogForgetsAreKept`.
