# An ephemeris's position was misread

- **Found** by a model tester who wrote none of the code (bug 230).
- **How it showed.** A typeset minus in `DECJ`, or `RAJ 00 23 50.35`, folded at another place.
- **Cause.** Positions were not checked, and tempo2 reads an angle only as far as it can.
- **Fix.** They must have colons, and be in range. Any line that counts is refused if it is not ASCII, has no value, or has a space before its exponent.
- **Cost.** A declination in decimal degrees is refused too.
- **Not taken.** Joining the words with colons. `DECJ -72 1 0.5` is also a value, a flag and an error.
- **Tests.** Cases of `TestATermThatTempo2WouldLeaveOutIsRefused`.
