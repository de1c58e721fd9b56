# Emptying the trash in SQL destroyed a live recording of the same name

- **Found by.** A model tester that had written none of the code.
- **How it showed.** Ann dropped `cal`, and Bob ingested a new one. His `DROP SIGNAL (SELECT name FROM trash) PURGE` purged his own.
- **Cause.** The guard of [083](083-purge-destroyed-an-undropped-recording.md) counted only the trashed versions that the drop would take: not another
  user's, and none at all without `PURGE`.
- **Fix.** It counts every trashed version of the name.
- **Cost.** None.
- **Test.** `TestSQL/drops_what_it_saw`.
