# `--par` refused a recording near a leap second

- **Found by.** A model tester that had written none of the code.
- **How it showed.** A recording a minute after the leap second of 2016 was refused, and the horizon blamed.
- **Cause.** The request's margin of two minutes crossed the leap second, where no series fits.
- **Fix.** Requests stop at a leap second. A job that spans one gets two, the clients run tempo2 for each, and a predictor's text may hold
  several sets. Two segments that do not overlap share the time between them evenly.
- **Cost.** A new field, `pred_after_leap`, in the reply of `POST /v1/tempo2`. A client that ignores it gets a refusal, as before.
- **Test.** `TestNoRequestSpansALeapSecond`, and with tempo2 `test_an_ephemeris_is_followed_across_a_leap_second`.

## Its script still fails, and is at fault

The script that showed this bug exits with 1 at f4416be1 and since. It was traced again, by a model that wrote neither it nor the fix.

- The refusal is "the ephemeris has no UNITS, and the wrong time scale could move the pulse from phase 0". It has nothing to do with the leap second: the script's control, a year from any, is refused alike.
- The refusal is right. The file has a `TZRMJD` 7.5 years before the scan, and no sign of which program wrote it. TCB gains 3.7 s on TDB in that time, which is 1,965 turns, so the two readings give unrelated phases. See [that check](guessed-time-scale-moves-the-pulse.md).
- With `UNITS TDB` or `UNITS TCB` added, and no other change, the script reports its promise kept.

A second model tester agrees. With either line the script keeps its promise, and tempo2's phases by the two differ by 0.04 of a turn, or 41 of the profile's bins.
