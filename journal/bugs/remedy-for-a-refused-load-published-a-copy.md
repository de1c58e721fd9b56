# The remedy for a refused load published a private copy

- **Found by.** A model tester of [the refusal](set-missed-a-result-loaded-later.md).
- **How it showed.** A public recording was dumped, and brought back from the trash as a copy, which was later made private. Its name forgot it. The dump and its events said public, so an administrator gave `set 'raw@(raw@1)' --owner ann --project none`, and anyone read the live copy.
- **Cause.** A `set` changes a whole family, but has an event under one name only. The remedy overwrote a change that the administrator could not see.
- **Fix.** While a lineage's owner is forgotten, a `set` by its exact name is refused if it would give another project, none or an earlier date to it or to any of its family that is private. The refusal shows the present terms.
  An exact name whose number is known not to have begun a signal, such as an append's, is refused too. It had been confirmed, and changed nothing. One of which nothing is known still is.
- **Cost.** The remedy may take a second try. To loosen such an embargo takes two `set`s.
- **Turned down.** Having the load's refusal ask for `--owner` alone if the log has a change: an older copy without an entry would take whatever its original's new owner had set.
- **Tests.** `TestSayingWhose…` and `TestTheNumberOfAnAppendIsNoExactName`, in `internal/storage/store/exactname_test.go`.
