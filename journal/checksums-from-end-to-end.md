# Checksums from end to end

**Problem.** Each writer gives a file fresh page checksums, so a copy of wrong bytes looks right. The piece's own sum was tested on only some paths (bugs 392 and 394 to 396).

**Decision.** `replica.Verified` is made only by a match with that sum, and carries a CRC from before the match, which the disk tests last. Repairs, moves, dumps and pages are read by `FetchVerified`.
After a mismatch the holders reread their own copies, and only they call one wrong. It is then shunned under all its names that are wrong, across restarts, and replaced. A reread that matches lifts that, so one bad reading costs no last copy.

**Where a repair gets the sum.** It works from labels, which had none.

| Option | Result |
|---|---|
| Look in the manifest for each batch of files | Rejected. A group's pieces lie all over a manifest, so each group would walk all of it. |
| Put the box and sum in the label | Taken. They are a remark, which the digests of groups leave out, so old and new labels still compare equal. The collector completes old labels in the background, and a repair does so first for the owners that it meets. |

**Limits.**

- A part of a piece, as in a redistribution by stream, is not verified by reading the whole, which could take 64 times the traffic. The parts' sums must add up before the commit. If they don't, the copies are reread and the move is tried again.
- Lost+found takes a file's sum from the first copy that it meets, so that sum judges no copy. A model tester then lost the right copy to a drain, which had copied the other. So each new home now copies the file whose place it takes, and a late file with other bytes is adopted beside the first.
- If an old label's manifest can't be read, its file is copied with page checksums alone, since a second copy matters more.
- Ordinary reads and most jobs test only pages, so a wrong copy is served until something finds it. The scrubber does within six days.
