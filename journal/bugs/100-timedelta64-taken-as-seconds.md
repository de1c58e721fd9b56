# A `timedelta64` in months or nanoseconds was taken as seconds

- **Found by.** A model tester that had written none of the code.
- **How it showed.** A result kept for six months went after 6 s, and 2 ms gave the whole signal.
- **Cause.** numpy gives the bare count for those units.
- **Fix.** Every option that is a time converts by its unit. Months, years, no unit, NaT, booleans and masked values are refused, and an
  astropy column's unit counts.
- **Cost.** None.
- **Test.** `test_a_timedelta64_has_its_own_unit`.
