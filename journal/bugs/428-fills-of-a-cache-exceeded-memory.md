# Fills of a cache were outside the memory budget

- **Found by.** Two model testers who wrote none of the code. On 75 machines the kernel killed a node at 7.5 GiB, with a budget of 4.
- **Cause.** Each miss fetched a whole piece into memory, on a goroutine that outlasted its reader, and nothing bounded their number. Eviction also took pieces that were still arriving, so the next read fetched them again.
- **Fix.** A fill takes its buffer from a room of fixed size, and sets those bytes aside from the jobs' budget. Eviction spares a piece that is being read or fetched, and refuses the new one if there is no other. A fill that has had no reader for ten seconds is given up.
- **Why three rooms.** A reader's cache fills from the second home, which fills from the first. With one room, two nodes could each fill it with fetches that wait for the other's. So there is a room for each number of hops, and a fill waits only for fills with fewer.
- **Also mended.** An evicted piece's file stays open until its readers have done. It was closed under them, which was logged as damage.
- **Wrong guess.** That decoders shared the fault. They already had a room.
- **Cost.** A node has at most 32 to 128 MiB of fills under way for each number of hops, by its budget. Jobs have that much less memory meanwhile.
- **Tests.** `TestFillsTakeNoMoreThanTheirRoomHoweverManyPiecesAreAskedFor`, `TestAPieceOnItsWayIsNotEvictedForAnotherButIsGivenUpOnceNobodyWaits`.
