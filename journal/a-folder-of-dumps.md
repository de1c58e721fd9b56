# A folder of dumps

## The problem

Users free their disks because a run of `dump --kind recording --if-stale` has succeeded. Testers showed four ways in which that meant less than they thought (bugs 368, 373 and 374).
The folder lacked a join's members, kept a former owner, never noticed damage, and did not say which version was each name's latest.

## Which version is the latest

| Option | Verdict |
|---|---|
| A list in the folder | Every script that follows the old manual stays wrong. Runs with different conditions would share one file, and race for it. |
| A link for each name | Not every disk or share has links, and a mirror that follows them doubles the folder. |
| Delete the dump of an undone version | It may be the only copy, as after a restore with loss. |
| Rename that dump | Chosen. The highest number is then the latest, which is what the manual's line already assumed. |

A run lists the folder before the cluster. So a dump that another run has just written, of a version that this one has not seen, is never taken for an undone one.
A name that has been dropped whole keeps its dumps as they are, since that is what archiving does.

A `.join` file has the head that a join's dump would have. At first the manual said to join its `members` by hand. A tester showed that this gives another night's samples if names were reused, since a load numbers each name afresh, and that it loses a join's amendment.
So `load` takes the file. It knows each member by the checksum and description in that member's own file, loads it under another name if need be, amends the join, and compares the outcome.

## Finding damage

| Option | Verdict |
|---|---|
| Reread all at each run | An hourly line can't read hundreds of terabytes. |
| Keep the time of the last reading in the file's own time | Mirrors and tape backups would copy every file again. |
| Reread by a hash of the name and the day | It needs no record, but misses a file that has changed, and any whose day has no run. |
| A record in the user's cache | Chosen. Its loss only begins the round again, and without one every file is reread. |

A run reads whatever has changed or was damaged. It then reads 1 GiB, and the share of the folder that has fallen due since the last run, from the longest unread.
A file larger than the share is read whole, and later runs pay that back. So 500 TB costs 64 MB/s, and a small folder is read whole every time.
Missing dumps are written before any is reread.

Silent rot in a large folder can thus go unseen for 90 days. The dump of one name always rereads its file, and the manual says to do that before a drop.
