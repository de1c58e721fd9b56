# Listed signals came to depend on lost+found

**Found by** a model tester that had written none of the code. After a restore with loss and a repeated drain, deleting `lost+found`, as the manual allows, took both copies of half the listed signals.

**Cause.** A segment that had not yet been sorted set aside the files that it handed over. When their group came back, it answered that it had them, because a file is found by name in `lost+found` too. So it copied nothing, and the old homes deleted theirs.

**Fix.** A segment links such a file back, and syncs, before it answers an offer. After every start the sorter links back whatever the catalog lists, which mends clusters that are already so. `Discard` also set files aside after each later start, until the sorter's first step; it now looks for the marker.

**Cost.** One more `stat` for each file offered. Files that a second restore needs are linked back and not moved, so their space is free only once `lost+found` is deleted too.

**Test.** `TestNothingListedDependsOnLostAndFound`.

**Not done.** Deleting handed-over files in place of setting them aside: before sorting, some of them belong to an open ingest's lost batches.
