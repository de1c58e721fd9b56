# An ephemeris's number was cut at a space

- **Found by.** A model tester who wrote none of the code, beside the fix of bug 231.
- **How it showed.** `PB 0.120 66`, with a thin space as journals print it, was folded as 0.120, and the pulse kept 12% of its height. A line separator joined two lines and lost the second. tempo2 obeyed `c F0 473.7`, which we took for a comment.
- **Cause.** Any words after a value passed for a flag and an uncertainty, and every odd space became a plain one.
- **Fix.** Digits that are grouped in threes or fives are refused, as is any line end but a newline. A small `c` gets a `#`.
- **What remains.** `0.120 1` with a plain space is a value and a flag, to every program.
- **Cost.** A value of three or five decimals whose uncertainty is a bare whole number, with no flag, is refused too.
- **Tests.** `TestALineThatTempo2WouldCutShortIsRefused`, `TestACommentWithASmallCIsHiddenFromTempo2`.
- **What a second tester found.** A last group of one digit before an exponent, groups of four or six, seconds of an angle after a space, and two different `UNITS` were still taken. They are refused too (`TestTwoTimeScalesAreRefused`).
- **What a third found.** Two `EPHVER`s, a parameter after a setting's value, and a space before an angle's fraction are refused too. tempo2 reads the end of a line of over 1,000 bytes as parameters, so a long comment is cut, and any other long line refused (`TestTwoVersionsOfAnEphemerisAreRefused`, `TestTheEndOfALongCommentIsHiddenFromTempo2`).
