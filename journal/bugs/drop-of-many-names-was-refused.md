# A drop by label of 10,000 results was refused

- **Found by.** A model tester that had written none of the code. The fix of [110](110-large-drop-was-partial.md) had caused it.
- **How it showed.** With names of 190 bytes: "a catalog commit of ... 4445827 bytes is over the limit".
- **Cause.** A large drop's plan and its reply each list every name, and go in one commit of at most 4 MiB.
- **Fix.** The plan is [staged a version at a time](large-drop-holds-up-listings.md). A long reply is written in parts before the commit, which only names them.
  The parts of a try that fails go when its reply would have.
- **Cost.** A commit for each 512 KiB of a long reply. No release has stored either value.
- **Test.** `TestADropMayListWhatDoesNotCompress` in `internal/storage/store`.
- **What else was tried.** Compressing both lists only moved the limit, to some 15,000 long random names.
