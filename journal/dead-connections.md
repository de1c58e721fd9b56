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
