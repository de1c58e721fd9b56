# Fitting CI in 15 minutes on two cores

A cold run is mostly compiling. etcd, SQLite and gonum are built four times: with vector kernels, with the race detector,
with plain Go 1.26, and for arm64. The tests mostly wait, for leases and timeouts.

So the throwaway builds and the linter run at the lowest priority beside the tests, and the fault harness runs after the
other tests. `make build` and the tests use the same flags, and share one set of compiled packages. Leaving libraries
unoptimised took the arm64 build from 125 to 79 CPU-seconds (before SQL was added).

CPU-seconds with an empty build cache, on 16 cores of a shared machine at a load of about 200, which inflates them:

| Step | CPU-s |
|---|---|
| build | 163 |
| Go tests, with the fault harness | 533 |
| race detector, with `client` (since left out) | 398 |
| building the linter, vet and lint | 216 |
| plain Go | 166 |
| arm64 | 123 |

That is 1,600 in all, or 13 minutes if two cores never idle, so there is little room. No whole run on two quiet cores had
been timed when this was written. On two cores that others shared, a fresh clone with empty caches took 13 s to install,
134 s to build and 478 s to pass `make test` (362 s of it the fault harness, then still beside the other tests), at about
one core's worth of time. It was stopped there.

What failed:

- Compiling the race build at low priority too. On a busy machine it had not finished when its tests began, and both
  compiled the same packages.
- blimpy as solved by default: it needs `pkg_resources`, and pins a pyparsing that the newest matplotlib cannot import. It
  hides the second failure behind a warning, and then has no `Waterfall`. `.ci/python.txt` holds both back.
- A test of striped reads passed on 32 cores and failed on two, where the job had too few tasks to split a stream. It now
  forces the width.
