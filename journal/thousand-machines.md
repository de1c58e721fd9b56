# Starting and running a thousand machines

One run of about a quarter of an hour, on 999 one-core virtual machines and one of eight cores. It took three starts.

| Start | The catalog's machines | What happened |
|---|---|---|
| 1 | One core each | No node served after 80 s. One member had 12,000 connections open, and a plain node 143 sockets. |
| 2 | The same, with gentler dialling | 420 served after 25 s, and 640 after 95 s. The members had no idle time, and lost their leader. |
| 3 | All six nodes on the eight-core machine | All 1,000 served in about 45 s, and no lease lapsed afterwards. |

## The storm of handshakes

A thousand processes on one machine had started twice without trouble ([scale](scale.md)), but over minutes, on loopback. Here they began within seconds.
A node gave up a dial to a member after 3 s and dialled again within 1 s. So a member that was 3 s behind finished no handshake that anyone still wanted. Hearing
nothing, every node also greeted all six seats every 4 s, and pinged each over further connections. The budget on repeated calls covered none of that.
The same would have followed a power cut of the whole cluster.

These went in together, and all are as before below 300 nodes, but for the last two:

- A dial's patience and the longest pause between dials grow with the square of the catalog's slack: 48 s and 16 s at 1,000. The first pause is 6 s.
- A node that hears nothing greets one seat every 16 s.
- The catalog's own calls to seats watch at the slower pace of a large cluster.
- Nodes past the hundredth join 40 ms apart, not 20.

The price is a slower return after a member restarts. No test covers these figures: the storm needs the real thing.

## One core is not enough for the catalog

In the second start the catalog's process got 23 to 31% of its core. The tunnel, the kernel, the machine's own agent and stolen time had the rest.
Members still had 5,000 to 9,500 connections each, which is more than the design needs, so a storm of some kind remained. It was not traced.
**So the all-one-core case fails, and the third start does not show that the changes above were needed or enough**: it changed the machines too.

`cluster init` refuses two nodes on one host, so the third start's directories came from a build without that check. Its six nodes could have been lost together.
Idle, the leader took a third of a core. Under 125 jobs it took 85%, and the other members 20% each. The manual's four cores is a margin on that, not a measurement.

Each join is news to every node, so a start costs the square of the size. Sending the membership down a tree, or by gossip, would lift that, and was not built.

## What ran

The figures are in the manual. A lone 2^26 job took as long as on 75 machines. Three packed jobs were right, with hogs on a tenth of the machines.
The kill was meant for the middle of a job, and fell between two: the second result was read and checked with that node dead. The stream then ran without it,
finishing 325 counted jobs with none failed, each compared in a window with a result that had passed the reference.

The stream left a third of the processors idle, against a fifth at 300. Of six jobs submitted within half a second, three took the same block, and 17 to 25 s; two
others took 9 s. Planning took 0.7 s at the median on busy machines, and six jobs start each second, so each plan misses about four others. Jobs then changed their nodes 144 times in a minute.
The admitter sees every start in order, and could name the block as it admits a job. That is the next thing to try.

Not run at this size: 2^33, a lost catalog member, a pause or a cut, and ingest beside the stream.
