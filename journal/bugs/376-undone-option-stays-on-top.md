# `--if-stale` said current while the name gave the result of an undone option or ephemeris

- **Found by** a model tester who wrote none of the code (bug 376).
- **How it showed.** A DM was changed and changed back. So was an ephemeris, whose two files gave the pulsar different names.
- **Cause.** Any version counted, but for two special cases that guessed what had replaced what.
- **Fix.** Only the newest version in a result's slot counts. Both special cases are gone. See [What is current](../what-is-current.md).
- **Cost.** Two lines that share a name and an input, and differ in other options than `--from` or `--band`, now replace each other's results.
- **Test.** `TestIfStaleMakesAgainWhatAnUndoneOptionDisplaced`.
- **Failed first.** Selections were compared as text, so `1394:1402` and `1394.0:1402.0` had a slot each. They are now compared by what they mean.
