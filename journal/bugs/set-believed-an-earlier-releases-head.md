# `set` on a deleted version believed what an earlier release had left in the head and the log

- **Found by.** A model tester of the fixes to embargoes, with a random checker. The case of a restore came from reading the code during the fix.
- **How it showed.** After 73ec1df had brought `raw@1` back from the trash, `set raw@2` on another, deleted signal missed its results and published `raw@1`. Whoever was given `raw@1` could publish the results of `raw@2`.
  Whoever had given a public signal away under that release could lock its results. And an edited dump of a stranger's made `set` on a deleted recording fail.
- **Cause.** The head said only when a lineage had returned, so a head that 73ec1df wrote passed for one to which none had. That release's drop also left the head naming the dropped lineage, and it logged no gift of a public signal.
  A mark in any record's sources, which a dump supplies, outranked all other evidence.
- **Fix.** The head says from which number it vouches for its lineage (`Since`). An earlier release's vouches for nothing, and nor does any for the numbers that a restore with loss skipped: the records decide, or the request is refused.
  A head is given its latest version's lineage before it is believed, and forgets the other's owner. A deleted signal that was always private belongs to the owner that its results' embargo names.
  The pass before the first `set` takes a public signal's entry from its logged owner if the events show a gift of that name, or no longer go back so far. A version that is known to begin a lineage is in it, whatever a result says.
- **Cost.** The first `set` on a deleted signal reads every record. Under a name that an earlier release last took, `set` on a deleted append is refused unless a result was made from it.
  More deleted signals of that release need an administrator. A name of that release costs `set` and `undrop` one more read.
- **Not mended.** If 73ec1df left the head naming a deleted signal, gave the name's other signal away, and then dropped that, the head names the wrong owner and nothing stored contradicts it unless the deleted one was private.
  That user can lock its public results, or take the lineage by loading a dump that names it. An edited dump can still make `set` on a deleted version that is not a signal's first fail, or miss.
- **Tests.** `oldheads_test.go` and `TestALoadedResultDoesNotStandInTheWayOfSetOnASignalsFirstVersion`, in `internal/storage/store`.
