# A disk that had just returned was failed again

**Found by** a test that failed under load.

**How it showed.** `TestEarlierDirectoryPutBackIsNoticed` failed now and then on a busy machine, with the probe file missing.

**Cause.** The indexing of the mount before took the new probe for a stale one, as its name was not yet recorded.

**Fix.** The name is recorded before the file is made.

**Cost.** None.

**Tests.** `TestTheIndexingOfOneMountSparesTheProbeOfTheNext`.
