# A copy that was loaded from a dump had left its family

- **Found by.** A model tester of [the refusal](set-missed-a-result-loaded-later.md). The model that fixed it found two of the open cases, one with a fuzzer.
- **How it showed.** A copy that 73ec1df had made was dumped and deleted, and its name used again. After the upgrade, the remedy and the load, `set` on the live original left the copy public.
- **Cause.** `logOlderCopies` saw no trace of the copy, and the remedy logged it with no family.
- **Fix.** The remedy joins such a copy to its original's family if the two have one owner. It changes no other's access, and is refused if the copy would be less private than they are.
- **Still open**, each with an expected failure:
  - A copy that a restore lost. Its dump does not name its original, so that needs a new field, which anyone could forge.
  - An older copy whose name is used again between the upgrade and the first `set`. Its load is not refused, and it has no entry, so it follows its original's, even after a gift.
  - A result two jobs from an older copy that left no trace. It names only the original.
- **What failed.** For the second, `findOlderCopies` also read the heads' former owners. The copy then got an entry with no embargo, and a loaded result of it lost the embargo of its own that keeps it private.
  [Taking the original's embargo](deleted-older-copy-was-logged-as-public.md) mends that only while the original has a record, so the change was dropped.
- **Tests.** `TestAnOlderCopy…`, `TestACopyThatARestoreLost…` and `TestAResultTwoJobs…`, in `internal/storage/store/exactname_test.go`.
