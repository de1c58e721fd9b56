# `set` missed results once a name had been used again

- **Found by.** A model tester of the fix that gave each copy a lineage of its own.
- **How it showed.** A recording was dumped and deleted, and its name was used and freed. Loaded again, it was a new lineage, so `set` on it left its old results public.
  And `set` on a deleted append of 0.2.0 covered only the results of that version.
- **Cause.** A name's head remembered only its last signal and that one's owner. 0.2.0 recorded nothing that ties a deleted append to its base.
- **Fix.** The head keeps the owners of four earlier lineages, and a gift updates them. A load returns to its dump's lineage if the head says that this is the new owner's. The dump is never believed, since anyone can write one.
  If the head has forgotten, the load is refused. An administrator's `set --owner` on the deleted signal tells the head again. For results that are loaded afterwards, see [the later fix](set-missed-a-result-loaded-later.md).
  A result of a deleted version of 0.2.0, whose name was retaken, is bound by `NAME@1` alone and carries a mark. `set` on a marked version is refused in favour of `NAME@1`: it would miss the base's results, or else change another signal's.
- **Cost.** About 25 bytes in a head for each earlier signal, and no further call. The limit is small since a job commits up to 1,024 heads at once.
  Names that an earlier release reused have no owners, so their loads meet the refusal. The results of two such signals of 0.2.0 can be told apart only by a `set` on each result.
- **Not mended.** A recording that an earlier release loaded in this way kept no note of its dump's lineage. Its old results need a `set` on the first version.
- **Wrong guess.** The first look held that owners would have to go in the log of embargoes, at a call for each ingest. The head is written then anyway.
- **Tests.** `unreached_test.go` in `internal/storage/store`.
