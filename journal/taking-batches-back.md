# An open ingest takes its batches back

**Problem.** A restore with loss made an open ingest forget the batches that were acknowledged after the backup. A pipe had deleted them, so its scan ended in three places that no command could join (bug 350).

**Design.** The batches are in lost+found, under their writer. A plain one is known by its file's name, and any other by its note, or by the pages of a full note or of a forgotten close. Each is linked back and committed as if it had just been sent, so it takes no room.

That happens when the ingest is resumed, before a close that would leave batches out, and before lost+found is purged.

- **Not in the background.** Those three are all that depend on it. A pipe gains nothing by sending meanwhile, since it may not trim its spool.
- **Not while a node is sorting its files.** A link has the file's first name, which the sorter may be about to set aside. A close that lacks batches answers `unavailable` until then.
- **Not a batch that was sent twice with different samples,** between two restores. Lost+found lists both tries, for a person to choose.
- **Not the gaps with which a forgotten close filled its holes.** They were never sent.

**Cost.** Plain batches have no recorded sum, so each is read once, by the node that takes the call. A resumed ingest and a close by hand make one more read of the catalog.

**Test.** `TestAnOpenIngestTakesItsBatchesBackAfterARestore`, in 21 cases.
