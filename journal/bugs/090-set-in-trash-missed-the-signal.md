# `set` in the trash said private, and the signal came back public

- **Found by.** A model tester that had written none of the code.
- **How it showed.** After a name had held another signal for a while, `set` changed that purged signal instead.
- **Cause.** A drop moved the name back to an older version, but left it the dropped one's lineage.
- **Fix.** The lineage follows the version. A free name without a version is refused if the trash holds another of the caller's signals
  under it, which also covers names that are already wrong.
- **Cost.** That refusal, and a field in the name's head.
- **Test.** `TestSetInTheTrashReachesWhatComesBack` in `internal/storage/store`.
