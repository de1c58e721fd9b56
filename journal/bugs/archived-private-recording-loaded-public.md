# A private recording that was archived on 0.3.0 loaded as public

- **Found by.** A model tester who wrote none of the code (bug 281).
- **How it showed.** A recording was ingested private, dumped and purged on 0.3.0. After the upgrade its dump, and its result's, loaded public.
- **Cause.** 0.3.0 kept the terms of a signal that was never `set` only in its versions. With none left, the upgrade wrote a record with no project, and a record always beat a dump.
- **Fix.** Two parts, either of which keeps a new load private.
  An embargo in a dump binds unless the record's project or date was chosen later (`access/outside.go`). A result's dump never changes its source's record: the result gets a further embargo, in the source's family if they have one owner.
  The migration `archived-terms` takes the terms of such records from their `ingest` or `load` events, on clusters that 7ae9a93a upgraded too. Each version that had been left public, be it a load, a result or a copy, gets a `restrict` event.
  One that came back and has no event goes to `@owner`.
- **Cost.** A migration, which reads the events, records and versions once, and only on clusters that began before 0.4. Records gain a `gift`.
- **Tried or left.** The first design compared the times of change alone. But a gift changes that time too, and would have made an unknown "public" look chosen, so a record now says when it was given and when its terms had last been chosen.
  A run on the three real builds showed that the first migration took every archived result for a signal whose event had gone, and restricted public ones: results have no events.
  It also missed a second dump that was loaded under another name, which it now knows by its checksum. It can't follow samples that were exported or fetched. Reads are not recorded, so it can't say who read anything.
- **Test.** `TestASignalThatWasArchivedBeforeTheUpgradeLoadsAsPrivateAsItWas`, `TestTheUpgradeRestrictsAndListsWhatAnEarlierOneExposed`, `TestAnExposedSignalWithNoEventIsKeptToItsOwnerUnlessShePublishedIt`.
