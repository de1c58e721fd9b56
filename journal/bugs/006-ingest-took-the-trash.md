# An ingest on full disks deleted from the trash

**Found by** model testers that had written none of the code, in three ways.

**How it showed.** One user's ingest deleted another's dropped recording 23 s into its 7 days, and failed anyway. An ingest that lacked 8 MiB
deleted 176. Restoring lost rows onto one full disk deleted recordings that had nothing on that disk.

**Cause.** `MakeRoom` evicted the oldest trash, by a guess at what the ingest had left to send. It asked neither whose it was nor whether it would help.

**Fix.** The eviction is deleted, with its cluster-wide lock. Full disks give up their caches, and then the request is refused with the
size of the trash and the command that purges it. That command names a version, so that it can't take a live signal of the same name.

**Cost, in availability.** A cluster whose free space lies in its trash takes no recordings until someone purges it. A live feed
through a pipe then stops, where it went on before. `DiskNearlyFull` fires first. The size that is quoted counts rows that the trash shares with live versions.

**Tests.** `TestAnIngestOnFullDisksLeavesTheTrashAndSaysWhatItHolds` and `TestCachedCopiesGoBeforeAnIngestIsRefused`. They replace two
that asserted the eviction.
