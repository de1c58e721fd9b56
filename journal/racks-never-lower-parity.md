# Racks never lower a code's parity

**Problem.** The code was chosen to survive a rack first, and to survive nodes second. So the first nodes of a new rack took parity from proven recordings (bug 390), or stopped all seals (bug 399).

**Decision.** The number of nodes decides *m*, and the racks only *k*. Racks that can't hold *m*+*m* files are passed over, as one rack is, and status says that the rows would not survive a rack.

| Racks | A new recording | One that has stripes |
|---|---|---|
| 8 and 1 | 4+2 by nodes | keeps its code |
| 14 and 2 | 9+3 by nodes | 9+3 stays. 2+2 becomes 2+3, the only code that gains a node and keeps the rack |
| 14 and 3 | 3+3 | 9+3 becomes 3+3 |
| 4, 4 and 1 | 2+2, which does not need the lone node | keeps its code |
| 3, 3 and 2, with one of the two down | 3+2 in place of 4+2 | keeps its code |
| 6 and 2, with one of the two down | waits, and status counts it | keeps its code |
| 6 and 1 | two copies | two copies if a drain is taking its other home in the small rack, as bug 166 requires. Otherwise it keeps its code |

| Option | Result |
|---|---|
| Judge by each recording's own homes | Not needed. A code says enough: one that is too wide for the nodes, or that the racks hold only with a draining node, is losing a home. So `Room` stays a function of the roster, with no history. |
| Choose every code so that it can lose any one node | Tried. It takes racks of 3, 3 and 2 from 4+2 to 3+2, for a tenth more room. It is kept only for racks of fewer than *m* nodes. |
| Seal by nodes while a small rack lacks a node, and let a repair part the stripes later | Tried, and a model tester broke it twice. The spares of those unproven stripes filled the disks, and a redistribution crowded a recording that had survived a rack. |
| Always keep stripes by nodes after a removal | Tried. It failed the test of bug 166. |
| 2+3 or 1+2 for new recordings beside a small rack | Rejected. They keep both promises, but take 2.5 and 3 times the room, and each node of the small rack would hold half or all of every recording. |

**What is given up.** A first seal by nodes replaces two copies that lay in different racks. It survives more nodes, and the large rack only by its spare. So that stays beyond its week, until the disks are 75% full. The rest is a known issue.

**Wrong guess.** A code that was cut for racks which no longer held it was first taken to have lost a home. A model tester then retired a whole rack and added one node, and 2+2 became two copies.

The same tester added three nodes to a rack of 14. The reseals to 3+3 filled those three, and nothing new could then be sealed. They now stop once the small rack has half the room a disk (`allowsParting`).
New recordings still fill it in the end. Sealing those by nodes was not taken, since fullness comes and goes, and such stripes could not be proven.
