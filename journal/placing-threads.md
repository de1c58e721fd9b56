# Keeping computing threads apart

**Problem.** On three pinned two-core nodes, tasks that had a core were off their processor for 22% of the job, while `perf` showed the processors a third idle.
So two computing threads were often sharing one processor. The likely cause is that Linux in a virtual machine avoids waking a processor that has halted.

| Option | Verdict |
|---|---|
| Pin each thread to one processor | It would hold a lone task beside a hog, or beside another node's task, while other processors were free. Not built. |
| Move the thread once, and free it again | The kernel can undo that at the thread's next wake-up. Not built. |
| **Allow each thread every processor but those of the others** | Kept. On a full node it is pinning, and on an emptier one the kernel still chooses. |

It only narrows the affinity that the thread has, so `taskset` and cpusets hold, and it needs no privilege. Nodes that share processors [later](the-main-jobs-cycles.md#folds) learned of each other's threads.

| Seconds; voltages were not written or checked | Without | With |
|---|---|---|
| 3 nodes, Linux 7.3, busy: voltages | 8.73 3.98 3.32 | 4.73 3.28 3.33 |
| The same on tmpfs, written and checked | 2.71 3.09 3.00 | 3.04 3.23 3.10 |
| 16 nodes, Linux 6.18, quiet, with the [other changes](what-nodes-wait-for.md): voltages | 4.90 4.42 4.35 | 4.55 4.35 4.26 |
| The same, a profile | 1.61 1.62 1.65 | 1.50 1.52 1.51 |

Alone it gains little that shows, since a core that is freed then waits for a read. It costs about five system calls each time that a task takes a core.
