# A result's maker could lock another user out of her load of it

- **Found by.** A model tester who wrote none of the code (bug 303).
- **How it showed.** A `set` on his deleted result bound her load of its dump.
- **Cause.** The dumped signal became a source of the load.
- **Fix.** Another user's load takes a copy of its terms, as a recording's does.
- **Tried or left.** Copying the terms for the same owner too broke a test of the upgrade, rightly: her `set` on the first should cover both.
- **Test.** `TestWhoeverMadeAResultHasNoHoldOnAnothersLoadOfIt`.
