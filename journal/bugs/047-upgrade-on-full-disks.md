# After an upgrade on full disks nothing could be read

**Found by** a model tester that had written none of the code.

**How it showed.** 0.2.0 was filled until it refused an ingest, and still read everything. After the upgrade no recording could be read, or dumped to make room.

**Cause.** A conversion writes a new manifest, and a full disk refused it like any other file.

**Fix.** A conversion's pages may use the reserve that a full disk keeps, of which 0.2.0 leaves at least half. A piece that lacks one copy, with no room
for another, no longer stops the conversion either: the version is marked as hurt.

Reading format 1 in place was the other choice. It would need a second path through every reader, for one upgrade.

**Cost.** A little of the reserve. A disk that another program has filled to its last byte still takes no page, so two nodes must have some room.

**Test.** `TestOldVersionsConvertOnFullDisks`.
