# An append mixed derotated samples with others

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** The whole then said `RM_REMOVED 100`, which was false of half.
- **Cause.** That key was not among those compared.
- **Fix.** It is one of the [keys with a meaning](a-join-took-unlike-feeds.md). A file, or a whole fetched signal, that lacks it has had nothing removed. A program's own array may still lack it.
- **Cost.** None.
- **Test.** `TestAnAppendMayLackAKeyButNotChangeWhatItMeans`, and `test_an_append_does_not_mix_rotation_measures`.

## Slices

- **Found by.** A model tester, as a lead.
- **How it showed.** Python appended a slice of derotated voltages to plain ones with no error. Stored alone, the slice lost `RM_REMOVED`, so a job would remove its RM again.
- **Cause.** A slice kept only its DM, and so that key could be compared only if the signal had it.
- **Fix.** A slice, or a loaded `DataArray`, keeps the keys that end in `_REMOVED`, and an append always compares them.
- **Cost.** A signal that an earlier package began from such slices needs `amend --header RM_REMOVED=...` before its next append.
- **What a tester found in the fix.** An append that was `like` a plain signal, or a loaded `DataArray` of one, stated no key, and was taken. Both now say that nothing was removed, not even a DM.
- **Test.** `test_a_slice_keeps_what_jobs_have_removed`.
