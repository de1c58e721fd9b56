# Testing the three new cores, and the first start

A model tester who wrote none of them compared `job/dispatch`, `placement.Decide`, the split of `maintain`, `holding.Apply` and the mover's purposes with the code before.
The split was compared function by function with names masked, and its routes and duties as lists. No dropped condition, changed order or lost error was found.

## Trials, on real processes

| Trial | Result |
|---|---|
| A recorded load on 8 nodes for 170 s: kills, a pause, a drain, a rebalance, a full and a failed disk, and a restart of all | 27,185 entries broke no promise, and a purge left no file |
| 21 random jobs against float64, with kills, wipes and restarts | all right |
| A checkpointed job with 40 results, losing its driver, a worker, both, or all nodes | the same bytes as without faults |
| The same, cancelled four times, twice with the driver then killed | no result, and no file left |
| A drain and a rebalance on full disks with a home away, then a drain with a failed disk | all read back, and the second drain ended |
| Appends, seals, moves and purges on 9 nodes, with full disks and lost nodes | all read back. Once, 87 KiB still lacked third copies 30 s after a disk had been full. It had cleared by the round's end, and the old build did not show it in one run |
| Ingests and moves on slow links, with a watcher of the disks | every batch kept its copies. The load's trimming close needed `discard`, as in the last release |
| Sealed chains with open appends, made by the last release: upgraded, drained, restored with loss, and their bases purged | all read back, but for the case below |
| `catalog create` with late, restarted, replaced and reinstalled nodes, and on a cluster that the last release had only initialised | one catalog each time |

## Found

- **Misleading advice at a first start.** Fixed. On nodes with no catalog, `cluster status` advised `cluster start`. A `catalog create` that was repeated after an interruption advised a restore or a new cluster, while the catalog served.
  A node that waits now says why in its status, and one that serves says so.
- **An open append whose base is purged after the backup, and whose rows a drain then rewrites, is unreadable after a restore with loss.** The last release does the same. Lost+found gives it back whole. It is a known issue.

The catalog's reserve was only read. Wrong stored counts were reasoned about, and not staged.
