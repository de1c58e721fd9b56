# Slow audits, and two tests that failed once

## The audits after a restart of 75 nodes seemed to take 108 s

The measuring script was at fault. It kept a connection to each node from before the restart, and each of its polls, half a second apart, ended at the first that was broken.
It gave 109 s again, and over 110 s in a run whose janitor logged the end of the last audit and census 22 s after the start.

With 75 nodes on five cores, the audits took 13 s with no load, and 22 s under the script's. In one run they took about 60 s, since the catalog did not answer for some 30 s after its members had voted.
The cores may have been starved, but that was not shown. `cluster maintain` still waits a minute, and then says to try again.

## `TestARuinedFileIsMendedFromAnOldDisk`

A segment forgets that a file is rotten, and then removes its notes. The test waited for the first, and at once looked for the second.
With 100 ms put between the two, it failed three times in three. The original failure's message was not kept, so this is only the likely cause.

## `TestMovesLeaveEachOtherTheRoomToEnd/drain`

It did not fail again, so its cause is still unknown.

| Tried | Runs |
|---|---|
| Three processes on two cores | 319 |
| The process stopped at random, for up to 7 s at a time | 112 |
| Bookings of room that lapse at once | over 140 |
| A quarter of all writes taken to have stalled | over 140 |

A run takes nearly 2 s of a core, and allows its moves a minute. So a machine that gave it a fortieth of a core would fail it.
