# A drop by label of 10,000 results was refused

- **Found by.** A model tester that had written none of the code. The fix of [110](110-large-drop-was-partial.md) had caused it.
- **How it showed.** With names of 190 bytes: "a catalog commit of ... 4445827 bytes is over the limit".
- **Cause.** A large drop's plan and its reply each list every name, and go in one commit of at most 4 MiB.
- **Fix.** Both are compressed. The names of a search differ only in a few digits.
- **Cost.** Every kept reply is compressed. No release has stored either value.
- **Test.** `TestADropMayListMoreThanACommitHolds` in `internal/storage/store`.
- **Still open.** The limit is further off, but remains: `TestADropMayListWhatDoesNotCompress` reaches it with 220,000 random version numbers, and is expected to fail.
  Long random names would reach it at some 15,000, by arithmetic. The cure is to write both lists in parts before the commit, and to clear
  away those of a node that fails. There was no time to try it.
