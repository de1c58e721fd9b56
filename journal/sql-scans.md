# Scans: small tasks for either holder, combined in order

## The problem

`stats()` and `power()` must read billions of samples, and the SQL engine handles about a million rows a second. They are
interactive, so they should not queue behind jobs, and one slow node must not set their time.

## Design

A scan is cut into tasks of at most 32 MiB within one stored piece. A node takes the tasks of which it has the first copy,
then second copies from the far end of the list, then any that are three times later than is typical. If neither holder
answers, the asking node reads the rows itself, which follows moves and names what is missing.

Running scans as jobs was considered and not built: that would bring admission, a catalog record and a commit to something
that stores nothing. Giving each node one fixed share was not built either, since it cannot use a mirror for a node that is
merely slow.

Answers are added in the order of the tasks, not of their arrival, so the bits are the same whichever nodes did the work. A
test checks that with a node paused and then killed. They travel as raw float64, since JSON cannot carry a NaN. `power()` asks
for about a million sums at a time, so a narrow bin cannot fill the memory and a LIMIT ends the scan.

## Measured

2^30 complex 8-bit samples in memory-backed directories, each node pinned to one core, five runs through psycopg. The machine
was shared (load average above 200 on 32 cores) and the cores were not exclusive, so the busiest node's CPU time is given too.

| Nodes | `power(.., 0.001)`, top ten: median | busiest CPU | `stats`: median | busiest CPU |
|---|---|---|---|---|
| 2 | 0.78 s | 0.82 s | 1.89 s | 1.89 s |
| 4 | 0.45 s | 0.43 s | 1.06 s | 1.06 s |
| 8 | 0.26 s | 0.24 s | 0.54 s | 0.53 s |

Four times the nodes gave 3.0 and 3.5 times the speed. With one of four nodes stopped by SIGSTOP just before the query,
`power` took 0.61 s (one run). The loops are scalar Go; no vector kernel was tried. Nothing was measured on separate machines.

## Sessions and limits, in detail

- A statement ends when its client closes the connection. A cancel request may go to any node, and also stops the statements that were sent together with it.
- A session ends when its user is removed, and waits while its node is paused. `RESET` and `DISCARD ALL` return to the settings given on connecting. `chirpdb sql` ignores the `PG` variables.
- A SELECT waits for memory, unless its session has another result open. None waits for the memory of a client that has fetched nothing for 5 s: it runs in what is left, or fails with `53200`.
- After 5 s, a result that waits for its client stops counting among the SELECTs that run at once.
- A query of `signals` alone that wants only `name` and `version`, or their count, reads no descriptions.
- A query of `trash` that names what to drop must select `version` too if the name is in use.
- Segments that share a disk divide its `free_bytes` between them.
