# A large drop held up everyone's listings

- **Found by.** A model tester that had written none of the code.
- **How it showed.** Another user's `SELECT` of one name waited 8 to 17 s for a drop of 2,000 results, and would have failed after a minute.
- **Cause.** The first fix of [110](110-large-drop-was-partial.md) committed a list of drops, made them in parts, and hid the parts by having listings wait.
  That list also [had a limit of size](drop-of-many-names-was-refused.md), and checking it [could starve](large-drop-starved.md).
- **Fix.** One mechanism replaces all that. The drop locks its names, and stages each version's changes under a key of its own. One small commit then decides it.
  Readers take the decided drop's records and heads for the real ones, and anyone settles them afterwards. `largedrop.go` has the steps.
- **Cost.** A read of a record or a head asks for two more keys in the same call, and a commit on an existing name has one more condition. A large drop writes each record twice.
  Changes to its own names wait while it is staged, and about 3 s more if its node fails then. A failure at that stage abandons the drop.
  The view `events` reads all that is staged, until that is settled. No release has stored the old keys.
- **Test.** `largedrop_test.go` in `internal/storage/store`. It reads at every revision of such a drop, and resumes from each.
  It replaces the test that was expected to fail, which looked at one revision, and the test of gifts during planning, which now wait.
- **What else was tried.** Reading 64 names in one call shortened the wait, and no more. Reading from before the drop would hide later writes.
  Without locks, a move or an append could spoil a long plan again and again.
