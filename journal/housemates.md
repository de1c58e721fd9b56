# Nodes on one machine lend each other their memory

## The problem

On one machine, second copies and tiles were encrypted, sent over loopback and decrypted. That was over a quarter of a job's processor time, and more of a transpose's.
A prototype wrote the other node's files for it, and read tiles that were not pinned. It so passed over quotas, the disk's queue and the pins.

## Options

Only the last was built, so the rest are judged by reasoning.

| Way | Copies before the file's | Against |
|---|---|---|
| A Unix socket without TLS | 2 | as many wake-ups as now |
| The maker writes to a descriptor that it is passed | 0 | it bypasses the receiver's queue, and a paused maker could write after the file was given up; nothing for tiles |
| Pipes and `vmsplice` | 1 | past 64 MiB of pipes, all of that user's new pipes are made small |
| A pool in shared memory | 0 | no huge pages unless the system allows them, a second pool in the budget, and a dead node's memory lasts while others map it |
| **`process_vm_readv`** | 1 | it needs leave to trace, which Yama refuses by default on some systems. We don't lift that, so they use sockets. |

## The design

The call still goes over TLS, with a ticket in place of its body. The receiver runs the same handler, and writes its own file. So quotas, queues, injected faults and cuts hold, and no two nodes share a file.
A holder of tiles keeps them pinned until the reply is closed. Spilled tiles and stored rows go by the socket.

- **A loan can end at any moment,** when its call is cancelled or its connection breaks. So each copy ends with a read of the loan's token, which the lender clears before it reuses the memory.
- **No process id crosses the network,** or a node behind a tunnel could have another read any process. The id comes from the kernel, for an abstract socket that is named after the peer's certificate and port.
  Such names belong to a network namespace, and a proxy has another port, so both count as another machine with no further test. The fault harness, which has a proxy for each node, therefore tests sockets.
- **A piece is lent only when it is whole,** which wakes the receiver once. The first draft waited for that inside the call, where a slow task would have made the call seem lost.

## Measured

A quiet Zen 3 with 256-bit kernels, 4 pinned nodes, tmpfs, one build with loans on and off, in turn. Seconds, then the median ns of processor a sample.

| Job | Version 0.3.0 | Sockets | Loans |
|---|---|---|---|
| 2^28 at DM 71, 16 cores | 1.13 1.07 1.25 1.16 1.01; 49 | 1.32 0.97 1.01 1.00 1.01; 50 | 1.04 1.25 0.78 1.18 0.75; 51 |
| The same, alone a few minutes later | | | 0.81 0.79 0.78 0.71 0.75; 42 |
| `filter` of 2^27, 8 cores | 1.48 1.71 1.54 1.51; 74 | 1.49 1.56 1.34 1.35; 69 | 1.12 1.02 0.93 0.87; 47 |
| `fft` of 2^27, 8 cores | 0.87 0.96 0.91 1.04; 46 | 1.05 0.90 1.06 0.86; 48 | 0.60 0.60 0.64 0.61; 31 |

The transposes here had only their own checks. Others were compared with the reference: 46 jobs by both methods were right through 33 pauses and 9 kills of local nodes.
Jobs of 2^20 samples take as long as before (43 ms against 42). What is left of the second copy is 3% of a job for the loan, and 10% for the two files.

## The swing, and small pages

The slow jobs in the first row had the usual user time, and over twice the kernel's. In profiles on another machine, 12 to 26% of a job was the zeroing of tmpfs's huge pages. These machines give large free
blocks back to their host, and a huge page is likelier than a small one to come from such a block. That is inferred, not traced. Segments now take small pages.

| Medians and ranges, seconds | Huge | Small |
|---|---|---|
| Busy Zen 5, 4 cores, 2^27, 2 s between jobs | 1.85 (1.27-2.05), 1.45 (0.88-2.64) | 1.17 (1.07-1.24), 1.35 (1.13-2.10) |
| The same, 0.1 s between | 1.18 (0.75-1.87), 1.62 (0.92-2.26) | 1.03 (0.95-1.35), 1.14 (0.98-1.47) |
| Quiet Zen 3, 16 cores, 2^28, 2.5 s between | 0.76 (0.63-0.77) | 0.73 (0.61-0.75) |
| The same, 0.2 s between | 0.73 (0.61-1.51) | 0.80 (0.63-1.54) |

The price is the best case: where pages are warm, the quickest jobs are up to a quarter slower. And the last row shows that a new cluster's second job can be slow with either. Real disks are not affected.
