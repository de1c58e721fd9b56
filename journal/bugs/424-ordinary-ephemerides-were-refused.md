# Ordinary ephemerides were refused

- **Found by** a model tester who wrote none of the code.
- **How it showed.** `PB` with `FB1`, a second uncertainty, `COORD J2000` and `BINARY NONE` were each refused, though tempo2 reads them rightly.
- **Cause.** The stricter reading had no place for them.
- **Fix.** `FB0` is worked out from `PB`. Further numbers with a point or an exponent are passed over, but whole ones are still refused, since they may be grouped digits. The two defaults become comments.
- **Cost.** None.
- **Test.** `TestLinesThatTempo2ReadsRightlyAreTakenAsTheyAre`.
