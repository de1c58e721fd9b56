# Commands that were started ahead lost their order

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** After an outage a night was stored as 1, 2, gap, gap, 5.
- **Cause.** A command listed the earlier spools once, at its start, and a spool appears only with its first byte.
- **Fix.** A spool is named when its first byte comes, after any other even if the clock has stepped back. The list is read then, and again at each turn.
- **Tests.** `TestPipedScansKeepTheirOrder/though_their_commands_start_ahead`, `TestSpoolsAreInTheOrderOfTheirFirstBytesWhateverTheClockSays`.
