# `--par` refused a recording near a leap second

- **Found by.** A model tester that had written none of the code.
- **How it showed.** A recording a minute after the leap second of 2016 was refused, and the horizon blamed.
- **Cause.** The request's margin of two minutes crossed the leap second, where no series fits.
- **Fix.** Requests stop at a leap second. A job that spans one gets two, the clients run tempo2 for each, and a predictor's text may hold
  several sets. Two segments that do not overlap share the time between them evenly.
- **Cost.** A new field, `pred_after_leap`, in the reply of `POST /v1/tempo2`. A client that ignores it gets a refusal, as before.
- **Test.** `TestNoRequestSpansALeapSecond`, and with tempo2 `test_an_ephemeris_is_followed_across_a_leap_second`.
