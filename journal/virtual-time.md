# Cluster tests on virtual time

CI failed by chance. Tests of clusters in one process ran 20 ms ticks against limits on the wall clock. A starved node still
ticks, so it falls further behind. On one core under the race detector, `TestTheRestOfAStripe…` passed none of its four cases.
Under `testing/synctest` it passed all four. So the tests moved to that clock, through one fixture, `memnet.Test`.

## Options

| Option | Result |
|---|---|
| Longer limits, or fewer processes at once | Not tried again. The first eases fault tests, and the second left most of 32 cores idle. |
| Virtual time with a fixed latency of 100 µs | The prototype. All 805 of the store's tests passed, but every exchange had the same order. |
| Virtual time with the simulation's network | Chosen. That network moved from `faults/sim` to `memnet`, and draws its delays as before. The test's name is the seed. |
| Parallel tests, each on its own clock | Not built. Package `priority` has a channel for the whole process, and a channel may not cross from one clock to another. Tests run in turn, and processes run side by side. |

The catalog in memory is only a model of etcd. So the store's staged races, churn and large drops run a second time on
real etcd, each in its own process (`memnet.AgainInRealTime`). A list of their 130 or so functions would have gone stale, so they are found by their files' names.

## Cost

The machine had a load of 20 to 120 on 32 cores, and each virtual-time test had its own process.

| Tests | CPU-s | With the race detector |
|---|---|---|
| `storage/store`, 806 | 440 to 480 | 2,600 |
| `job/service`, 95 | 150 to 165 | 940 |
| Ten smaller packages, 126 | 16 | |
| The store's second run, on real etcd | 81 | |

The design review measured 827 CPU-s for the store in real time, on another day. One search in `job/service` takes 28 CPU-s, and 270 with the detector, so a queue
should start it first. Most of that is the float64 reference.

We expected handshakes and keys to be most of the waste. The profile is flat: handshakes were 10%, the collector 10% and growing stacks 7%.

| Change | Gain |
|---|---|
| The catalog in memory looks a single key up, where it scanned them all | Kept. The scan was 38% of the store's slowest test. |
| No post-quantum key exchange, as in the simulation | Kept. It is a part of the handshakes' 10%, and was not timed alone. |
| SQLite compiled without the detector | 5%, and it checks less. Dropped. |
| The reference and gonum compiled without it too | 15% to 24% of three jobs' tests. Dropped. |
| `GOGC=400` with the detector | None: 45 s against 39. |

## What broke, and what nearly passed unseen

No product code had to change.

- **Locks held across a wait** stop the clock. Some tests did that, mostly through `sync.OnceFunc`, and use `memnet.OnceFunc` or `memnet.Lock` instead. One loop polled without a pause.
- **A skip** inside a bubble shows as a pass, which hid the known bugs. The fixture passes it on.
- **Housemates** lend memory only over the kernel's sockets. Their test of tiles passed on the network in memory, with nothing lent. It stays in real time, and the fixture refuses the mixture.
- **etcd's limit on a transaction's operations** was missing from the model. It has it.
- **Arithmetic takes no time,** so the test that a job reports its time computing stays in real time.
- **The kernel's counters** follow the wall clock, so the jobs' nodes read an idle machine of four cores instead. `TestTwinsCommitOnTwoNodes` fails with one core on either clock: its join then moves 91,632 bytes, against a limit of 65,536. We first blamed the clock. The cause is the cut: with fewer tasks the edge series has 8,192 samples for 1,024, which alone are 67,584 bytes. The product is right, and the limit stands for four cores.
- **Two events can share an instant.** One test took a node's stop to come before the next `time.Now`, and failed under one seed of five. It sleeps for a nanosecond.
- **Package `priority` remembers times.** Each test's clock therefore goes on from where the last one's ended.
- **A watchdog for a stopped clock** was itself a limit on the wall clock, which a starved search could have passed. `go test`'s timeout prints the same stacks.
- **`go test`'s timeout was also a limit on the product.** A read that was made to wait for an hour passed in 9 s. The fixture ends a test after ten virtual minutes. The longest takes 102 s.
- **A test that waits in vain is dear,** since it computes all 3,000 ticks of its minute. Some guards' proofs fail that way, so they stop at the first failed subtest.

## What stays in real time

Tests that start nodes as processes (`cmd/chirpdb`, `client`, `server/node`, `server/sql`, `cluster/host`), those of the catalog's client against etcd,
and those of the kernel's sockets (`server/pgwire`, most of `cluster/rpc`). A write to the network in memory never waits, so only these meet a full socket.
