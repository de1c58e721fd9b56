# One clock past 2157 stopped all jobs

Found by a model tester that had written none of the code.

**How it showed.** One node's clock read 2165 for five seconds. From then on every job was refused, through every node, until that one restarted.

**Cause.** Past 2157, Go's `time.Now` has no monotonic reading. The load monitor's last reading then stayed 138 years young, and its age made every plan's price NaN. Any other time that was kept for an interval had the same fault: shunned disks, retries, and the cluster's own clock.

**Fix.** Intervals are measured from `monotonic.Now`. It is `time.Now` unless that has no reading, and then counts from the start of the process. That start is built with `unsafe`, since a clock may be wrong from the start, and package `time` then offers no reading at all. Clocks are also compared without subtracting them, which overflowed beyond 292 years. Libraries such as etcd and gRPC still call `time.Now`.

**Cost.** None measured. One value depends on the layout of `time.Time`, which the first test checks.

**Test.** `TestATimeTakenWhileTheClockIsFarAheadAgesOnceItIsRight` in `base/monotonic`, and `TestAClockThatIsCenturiesOutIsOutvoted` in `cluster/clock`. No test moves a real process's clock, so `make lint` refuses `time.Now` for intervals.
