# A dead connection to a live peer

## The problem

In one fault run a `check` took 60.2 s, having begun 1.5 s before a cut healed. That is exactly a read's least patience
and its wait for a last copy. Reading the code gave two flaws that together allow it:

- The exchange watched peers, not connections. While a peer answered pings, a call on one dead connection waited for ever.
  A test with a relay that drops one connection's bytes makes that state.
- A read asked its last copy once, and waited a minute for that one request.

Why a connection should have died in that run is **not known**. The harness's proxies hold bytes and then deliver them
all, so TCP's back-off after a cut cannot have been the cause there, and a reading of the proxy, the disk queue and the
batching under TLS found no lost wake-up. The run was not reproduced. The read of 18.9 s and the close of 11.9 s on
separate machines were not traced either, and may only be the length of the faults that they met.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| `TCP_USER_TIMEOUT` | It also ends a connection whose receiver is only slow to read, as one waiting for a buffer is. It does not see a lost reply. |
| Close connections that `TCP_INFO` shows retransmitting | Linux only, blind to a lost reply, and to anything beyond a proxy. |
| Send again every call that was open through a silence | A long task would be restarted by each hiccup. |
| Heartbeats within each call | A writer beside every handler, and a stream for each of many thousand calls. |
| **Ask the peer which of the waiting calls it has in hand** | Chosen. |

Each call has a random ID, which the server holds while its handler runs. Once a second the caller asks, in one request
for the peer, about calls that have waited over a second. One that is disowned twice is sent again on a new connection.
Handlers were already safe to repeat. In the test, a lost request and a lost reply each cost 2.0 s, and a handler
that takes 3.5 s is called once.

This covers a call until its reply begins. A body that stalls part-way is left to the caller. Writes of rows already turned to
another segment. Reads now ask the last copy again after 2 s, then 4 s and so on, from the byte that they had reached.

## Stalls around cuts, traced

Harness runs of the network faults alone were repeated with every slow request, abandoned read and Raft's progress logged. The
machine was shared, at a load of 40 to 160, and that mattered: with the cores saturated, work went on only after up to 71 s, and
with a lighter workload (`--users 2 --samples 524288 --think 300ms`) after 3 to 16 s.

| Cause | How it was known | Now |
|---|---|---|
| A node cut from three of six witnesses could commit nothing, and took 8 s to say so | `begin` and batches of 8.4 s under `partial` | members tell the witnesses, and a leader that can't hands over |
| A cut-off node made each request wait 2.5 s for a lookup, and clients return to it for each batch and part | its log | 0.1 s once a lookup has failed |
| A read that was given up on counted as a typical one, and patience is five of those | in a test, 50 of them took it from 0.2 to 21 s | not counted |
| A slow copy was left for one on a node that was down | the trace of abandoned reads, and a test | it is waited for as the last |
| A returning member got its missing entries again for each held-up heartbeat, and new ones queued behind them | below | it drops all messages for 250 ms on its return |
| After real loss of packets, Raft's connections waited for TCP's next retry | etcd's source; the harness's proxies can't show it | `TCP_USER_TIMEOUT` of 5 s, and no idle connections |

**The returning member.** In one run, reads went on but no commit did for 12 s. A member had just come back from 13 s of deafness, and
another was then cut off. Each linearizable read is a heartbeat, and a leader that is still probing answers each reply with up to 1 MB.
My first two attempts to reproduce that showed nothing much, as the first probe's answer won the race. With two changes of leader it
mostly loses: `BenchmarkReturn` gave 0.1, 1.0, 1.4 and 2.0 s before, and 0.28 to 0.31 s in five tries after. The 12 s itself, through a
proxy on starved cores, was not reproduced, so this is its likely cause and no more.

**Real loss.** `BenchmarkHeal` takes a private loopback down for 29 s. The first commit came 26.5 and 26.6 s after it was back, and now
after 0.4 to 0.5 s. The objection above to `TCP_USER_TIMEOUT` doesn't hold here, since Raft always reads. This may be the 18.9 s on
separate machines, which was not run again.

Not all of a long "read" is the cluster's: the harness computes a result's reference inside it. In a run whose longest took 8.5 s, no
node spent over 3.6 s on a request for samples. The `check` of 60.2 s was not seen again.
