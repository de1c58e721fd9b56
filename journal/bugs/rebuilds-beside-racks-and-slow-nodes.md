# Rebuilds beside a lost rack, a slow receiver or a flapping node

Repair knew one fact of a node: whether it had been down for `--repair-after` on end.

| Fault | Before | Now |
|---|---|---|
| A rack of 3 in 15 is away, with disks 80% full | disks at 95 to 99%, and all jobs refused | disks stop at 88 to 90%, and 11 of 11 probes work |
| One of nine receivers takes 4 Mbit/s for 400 | 22 to 167 s | 3, 3 and 4 s, against 4, 3 and 3 with sound links |
| A node is up for 1.5 s after each 8, with `--repair-after 10s` | one copy at 80 of 80 looks | two copies within about 20 s |

**An outage** is most of a rack, or two or more nodes that went within 15 s, since many sites name no racks. (At first any two that were down counted, and an old loss held back the next one's rebuild.) Its moves book room only beyond a tenth of a segment's capacity.
That leaves some rows with one copy for longer, which is the price. A lone loss, a failed disk and a drain still take all the room, so a drain is how an administrator says that the nodes are gone.

Moves that found no room would have gone on after the rack's return, no longer in an outage, and filled the disks then. So a place records that its move began in an outage, and such a move is sent back to its homes.
The groups that did move stay: the rack came back to 46 to 54% for 80, and a rebalance evens that.

A group waits for its rack only when its further home has just shown a digest of all its files, since a further copy is promised by nothing else.
At first it asked again only every five minutes, to spare the catalog, and rows kept one copy for 274 s after that home returned empty. It now asks as often as any waiting group, and at once when that home starts.

**A slow receiver** is not simply unwanted, as a full one is. If the sound disks lacked room, the group would go to and fro. It is replaced only by a site that has granted room.
A node that returns empty and slow is still refilled in place, at its own pace.

**A flapping node** is treated as one that is being drained, and not as lost, while it is up: its copies may be the only ones.

**Clients** were routed to a machine long known to be silent, at 2 s for each new command. Every reply now lists the nodes to avoid, and a new client's first call goes to a node that has just answered about withdrawals.
Ingests and exports took 2.1 to 2.3 s, and take 0.3 to 0.5.
