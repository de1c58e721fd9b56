# A period written with a unit was rounded to microseconds

- **Found by.** A model tester that had written none of the code. No release had it.
- **How it showed.** `period = '1.5578064688 ms'` folded at 1.558 ms with no error, and the pulse was smeared away. `duration = '64.6us'` became 65 us.
  Python's `period=timedelta(...)` had the same fault, found by reading.
- **Cause.** When [options in seconds came to take intervals](113-selects-pass-the-budget.md), their text was read as the type `interval`, which has whole microseconds.
- **Fix.** Text with a unit keeps all its digits. `period` takes no interval at all, nor a `timedelta` or `timedelta64` in Python: a driver, a cast or a
  query's column rounds one before the option sees it, and nothing shows that it did.
- **What remains.** A value of the type `interval`, `timestamptz`, `timedelta` or `datetime` has whole microseconds, as everywhere. A finer `from`, `duration` or `subint` goes as a number or as text.
- **Looked at, and sound.** `from`, `zap_time` and `public_from` pass their text on whole. `keep`, maintenance and `statement_timeout` need no finer unit. The command's `--period` is a plain number.
- **Cost.** None.
- **Test.** `TestSQL/options`, `test_a_period_is_not_rounded_to_a_timedelta`.
