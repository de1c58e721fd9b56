# Whoever was given an original could publish its copies

- **Found by.** A model tester that had written none of the code.
- **How it showed.** Ann kept a copy from the trash, appended private samples, and gave the original to Bob. His `set --project none` published her copy. And merely giving away an original published its copy from `lost+found`.
- **Cause.** A copy [parted](089-given-copy-controlled-the-original.md) only when `set` was run on the copy itself. Nothing led from an original to its copies, so they followed whatever its next owner logged.
- **Fix.** Each copy leaves a note under its lineage. Before `set` changes a lineage, it parts every copy that another user has, on the terms that the copy had. If the copy has gone, its results get those terms.
  That also covers originals that an earlier release gave away. The owner of such a copy may `set` it, which was denied.
- **Cost.** A key for each copy, and two more reads in each `set`. The first `set` of a cluster reads every record, to note older copies. A gift is refused while an append to one of the copies is open. A gift that fails later may leave them parted.
- **What remained.** Loaded copies, and results that an earlier release made from a copy. [A lineage from birth](copies-shared-a-lineage.md) has replaced this fix.
- **Tests.** `copies_test.go` in `internal/storage/store`. `TestEmbargoesOutliveNamesAndVersions` expected the copy's owner to be denied, against the manual. It now shows that her `set` leaves the original's result private,
  and that she is denied the original. That change has had [an independent check](../changed-tests.md).
