# `set` missed a result that was loaded after its recording

- **Found by.** A model tester of [the fix for names that are used again](set-misses-results-of-a-reused-name.md). Its random checker found the second case.
- **How it showed.** A recording and its result were dumped and deleted, and the name was used five more times. Both were loaded again, and `set` on the recording left the result public.
  Each further load of the recording was yet another signal, whose `set` missed the results of the one before.
- **Cause.** With its owner forgotten and no result stored, the load began a new lineage, and nothing tied that to the old one, which the result's dump names. The check for stored results was also made only as the load began.
- **Fix.** The new lineage is logged as the old one's heir. A result that is loaded later is bound by both, and the same user's next load of the dump returns to the heir. The check is made at the commit too.
  An heir only adds an embargo, so a dump still gives no way to publish another's results.
- **Cost.** A log entry for each such load, and one more call for a result's load. Whoever loads the dump first can lock results that are loaded later, unless an administrator has named the old signal's owner before then.
- **Turned down.** Refusing every such load is simpler, but would stop the restoring of any older dump of a name that is used each night.
- **Not mended.** A result's load that commits between the last check of its recording's load and that commit is missed.
- **Tests.** The last three in `unreached_test.go`, in `internal/storage/store`.
