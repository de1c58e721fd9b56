# Results of an earlier release's copy are bound by too much (open)

**Found by** a model tester of the fix that gave each copy a lineage of its own.

**How it shows.** Whoever was given a private copy loses its results at the cluster's first `set`. A result that is made again from the original, under the same name, still follows the copy. One that is dumped and loaded stays private.

**Cause.** That release named only the original in such a result. It is [bound by both](copies-shared-a-lineage.md), through an entry for the result's name, which neither a new version nor a dump can shed. All three err towards privacy.

**Not fixed, and no fix was built.**

**Cost.** None.

**Tests.** The last three in `mistaken_test.go`, which are expected to fail.
