# An append mixed derotated samples with others

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** The whole then said `RM_REMOVED 100`, which was false of half.
- **Cause.** That key was not among those compared.
- **Fix.** It is one of the [keys with a meaning](a-join-took-unlike-feeds.md). A file, or a whole fetched signal, that lacks it has had nothing removed. A program's own array may still lack it.
- **Cost.** None.
- **Test.** `TestAnAppendMayLackAKeyButNotChangeWhatItMeans`, and `test_an_append_does_not_mix_rotation_measures`.
