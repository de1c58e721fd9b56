# Python ended an export's embargo by local time

**Found by** a model tester that had written none of the code. It came with another fix, and was never released.

**How it showed.** East of UTC, an array that was mapped from a private export was stored as public in the embargo's last hours.

**Cause.** An export's header has a date with no zone, which Python took for local midnight.

**Fix.** It is UTC.

**Cost.** None.

**Test.** `test_an_embargo_ends_at_midnight_utc_in_every_time_zone`.
