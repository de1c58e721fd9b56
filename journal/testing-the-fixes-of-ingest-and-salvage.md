# Testing the fixes of ingest and salvage

A model tester who wrote none of them tried to break the fixes of bugs 323, 324, 326, 327, 328 and 333.

## Found

| What went wrong | Cause | Fix | Test |
|---|---|---|---|
| `accept-loss` gave up 5 pages of a sealed recording, of which 3 could be decoded. | A lost file was left out of the decoding, though a short one is known to be zeros past its end. | It is kept as a source of those pages. | `TestALostShortPieceHidesNoPagesBeyondItsEnd` |
| After a restore, `accept-loss` advised a purge of a recording that had been moved or sealed, if each of its pieces had a lost page. | A manifest in lost+found was taken up only if it had more whole pieces than the version, and both had none. | A version whose own manifest is lost also takes up one that has as many. | `TestAMovedRecordingIsSalvagedAfterARestoreThoughEveryPieceIsDamaged` |
| The margins stayed unknown while a restored ingest stayed open. | The walk waited for the label of a note that the restored catalog does not list, which never gets one. | Such a note is passed over. | `TestTheMarginsAreKnownBesideAnIngestThatARestoreLeftOpen` |
| A node of 0.4.0.dev1 joined an upgraded cluster, counted as up, and took no copies. | Writes between nodes gained a checksum, and the protocol kept its number. | The number is raised. | `TestANodeOfTheReleaseBeforeChecksumsCannotJoin` |
| By the manual's steps, every scan that a recorder began between the nodes' upgrade and its own was lost. | Commands were upgraded last, and an old one is refused. | Recorders' commands go first. | none: see below |
| An amendment with the keys `source` and `SOURCE` got either value. | Only an ingest compared them. | It is refused. | `TestAnAmendmentIsRefusedIfItGivesAKeyTwoValues` |

The first three came from random trials. Those for `accept-loss` damaged random pages of copies and stripes, in four codings, with and without a restore, and worked out from the damage alone which samples must become gaps.

## The upgrade, with recorders on pipes

These ran on real processes, and each recording was compared with what was sent.

| Command | Nodes | Outcome |
|---|---|---|
| 0.4.0 | 0.4.0.dev1 | Whole. Backup, dump, load, a job and an export also work. Those nodes ignore the checksums. |
| 0.4.0 or 0.4.0.dev1, under way | upgraded in the middle | Whole. |
| 0.4.0.dev1 | 0.4.0 | Refused, and the recorder gets a broken pipe. |
| 0.4.0 | 0.4.0.dev0 or 0.3.0 | Refused, so there the command must change while the nodes are stopped. |

Serving an old command's ingests would need no order, but that command loses VDIF frames without a word. Other commands still go last, since a fold by an ephemeris needs the new nodes' reply.

## Held

- **Salvage.** With the fixes, over 150 random cases gave exactly the expected gaps and samples.
- **Resends.** About 50 random histories of an open ingest with many gaps, with pairs of nodes stopping and returning, drains and restores, each ended whole. About 35 others left the margins known.
- **Parameters.** About 90 calls of 0.4.0.dev1's HTTP manual got the same status from old and new nodes. Twelve malformed purges were refused.
  That release's Python tests pass, but for the release's number and a known issue that is fixed.
- **Checksums.** A wrong one was refused through every node, by block and by stream, for a new batch and a repeat, and left no file.
- **Labels.** After a drop, a purge or a label's drop of the owner's result, she and an administrator each took only their own.
- **Exports.** 301 series were written with 64 descriptors. A full disk, Ctrl-C and a directory in the way each left the earlier files as they were, and no hidden ones.
- **An unmounted disk** failed its segment, got no file beneath it during an ingest, and was used again once it was back.

No bit was flipped in a running process, and a resumed ingest of terabytes was not timed.
