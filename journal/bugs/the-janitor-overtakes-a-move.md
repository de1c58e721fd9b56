# The janitor's catching up is taken for a later move

**Found by** a model tester that had written none of the code, aiming at [the fix of a missed append](an-append-missed-a-move.md).

**How it shows.** A recording grows three times a second, and is redistributed twice, 2 s apart. Over HTTPS the second move is refused as overtaken, though no later request exists.
The command repeats it, and reports only the repeat's bytes: 128 KiB for 6 MiB. Nothing is lost.

**Cause.** A move refuses a record that has been rewritten since its caller looked, so that it never undoes a later move. The janitor's rebase of an append rewrites the record too, and that fix makes it do so more often.

**Fix.** A rebase carries forward, in the record, the revision of the last other change, and a move compares with that.

**Test.** `TestTheJanitorsCatchingUpOvertakesNoMove` in `storage/store`.
