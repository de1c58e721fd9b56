# Maintenance, and evening out

Figures are counts from one busy machine. Nothing here has run on separate machines.

## Maintenance

A reboot of 90 s emptied an intact node. The only cure was a long `--repair-after`, from which every background interval was derived: at 30 minutes
a dead disk took a minute to notice. The tick is now 2 s whatever that option says, and the same script notices the disk in 2 s. Tests shorten the tick by a hidden `--tick`.

Maintenance is a time in the node's record. The check runs inside the registry's read-and-commit, which is conditional on all node records, so of two
administrators one always checks with the other's node marked. It reads no manifest unless a version is known to be hurt: the node is asked whether any of its groups has
its other home on a node that is away, failed or still being audited.

- **Ending it when the node returns** would spare a `--cancel`. But a firmware update reboots twice, and a second administrator would be told that their node was safe between the two.
- **One node at a time** needs no look at rows, but would forbid work on a rack. Allowing several needs three more things. A write avoids two such nodes, a commit
  recopies a piece that is on two, and the check is repeated after a new epoch.
- **Keeping jobs off the node** was left out. A stop costs a job a few tasks, and a forgotten `--cancel` would cost a node for half an hour.

## What to move

There were two ways to move a copy. A group moves by one record, changes no version, and resumes file by file. A version moves by a new manifest, with a hard link for
each file that stays, and an interruption wastes its copying. Groups are clearly right for a year's data. My guess was that they would be enough. They are not, because a recording lies in runs
and so has only a group for each segment. Planned moves of whole groups alone, with four segments a node:

| From | Recordings | Moved, over the least | Nodes then within |
|---|---|---|---|
| 8 nodes to 10 | 1 | 0 | 125% |
| | 5 | 0.84 | 24% |
| | 30 | 0.95 | 8% |
| | 150 | 0.93 | 11% |
| 20 to 60 | 150 | 0.98 | 22% |
| 75 to 80 | 150 | 0.996 | 0.3% |

More recordings don't help a small cluster, since they fall into the same few groups. Splitting every group by a hash would, but multiplies the records that a lost
disk changes. So groups go first and never overshoot, and single pieces of the largest versions make up the rest. With both, on local processes, one recording ended within 7.7%
(a piece) and eight within 2.9%, moving 0.94 and 0.98 of what perfectly even disks would need.

The first planner for pieces took a version's mean size for every piece, and made any move that helped. With recordings of mixed sizes it moved 1.26 times the least, as small pieces
undid what large ones had overshot, and with a short append it left the nodes 11% apart. It now takes each size by itself, goes through the versions once without overshooting before it allows that,
and holds groups to each node's excess as well as each disk's. Those three went in together, with larger pieces in the test, so I have no figure for each. In 60 runs of `TestFromEightNodesToTen`
the most was 1.155. The excess is evening a node's two disks, which the least there leaves out.

No plan is stored. Whoever is the janitor measures the disks, counting a group that is moving at its goal, so resuming is starting again.

Two hangs were found by tests. A group whose files are all rotten fails to move for ever. One whose files are dropped in mid-move has no node left that knows of it. The janitor now asks the
homes whether they can still finish, and calls the move off if neither can.

Not measured: each finished move has every node list the moved groups again. That is 3,000 records for five more nodes on 75.

## Redistribute

It laid a signal out afresh, which from four nodes to five moved 52% of the copies. Keeping the ring of runs and putting the new node into it would move 22.5% there, by arithmetic, but 12% from 75 nodes to 76, where 1.3% will do.
So each run gives the end of its first copies and the start of its second. That is the least, 24 MiB of 128, and every old node still has one unbroken stretch. The new node has a short one from each boundary.
What that costs a job's time is not measured.

An appended signal grew, because the earlier version kept the old files. Giving each earlier version its own links would take time in the square of the appends. They are instead
moved oldest first, and each later one continues the one before, as it did when it was appended.

## Placing by free space

Shares in proportion to free space would give one empty node among 80% full ones five times its share of each new recording, and jobs on it would wait for that node. So no disk takes more than an
equal share, and one takes less only below three quarters of the median's free space. The catalog has each disk's figure, rewritten when it changes by an eighth, which the quarter's margin absorbs.

## Under `ulimit -v`

etcd maps 10 GiB. Setting its size in an `init` changed nothing, because a member runs inside an earlier `init` of the same package and never returns. The size of its log files had been set the same way,
so real members had always had 64 MB files where tests in one process had 8 MiB.
