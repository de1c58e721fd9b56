# `set` can miss results once a name has been used again (open)

**Found by** a model tester of the fix that gave each copy a lineage of its own.

**How it shows.** A recording is dumped and deleted, and its name is used and freed. Loaded again, it is a new lineage, so `set` on it leaves its old results public.
And `set` on a deleted append of 0.2.0 covers only the results of that version.

**Cause.** A name's head remembers only its last signal and that one's owner. 0.2.0 recorded nothing that ties a deleted append to its base.

**Not fixed, and no fix was built.** Anyone can write a dump, so believing its lineage would let them take over another's results. A sound fix logs a lineage's owner whenever its name is taken, which is on the path of every ingest, and would not help names that have been taken already.

**Cost.** None.

**Tests.** Two in `unreached_test.go`, which are expected to fail, and show the remedy.
