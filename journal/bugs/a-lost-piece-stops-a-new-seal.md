# A lost piece stopped a recording from being sealed afresh

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** One piece of a partial stripe was lost for good, so the others kept their one copy after the upgrade. A drain that needed a narrower code waited.
  The same was so of a whole stripe that had lost more than *m* files: its other pieces kept one copy for ever.
- **Cause.** A seal writes every stripe of a holding again, or none.
- **Fix.** When stripes must go, a mover lists a lost piece with files that it never writes: two copies, or a stripe of its own. So a sealed holding still has only stripes, and the manifest's format is the same.
  The janitor asks for that seal when it finds a piece of a stripe lost for good. Such a version is not proven, and so keeps its spare. When a piece comes back, the proof has it sealed once more.
  One test, `formerFiles.lack`, decides what counts as lost for a move, a rebase and the freeing of a spare. Files that are given up must have nothing of the piece on any segment, not even a damaged file.
- **Found on the way.** An original could be written to the old files just as a move listed the piece as lost. It now rewrites the record, so one of the two loses the race.
  And an original was refused, for "too few nodes", if the piece's home was being drained and the stripe had nowhere to go.
- **Cost.** Each such loss, and its repair, costs a seal of the whole holding, and the old parity stays meanwhile. A drain frees that parity, which with only part of the original could have given the rest.
  A drain still waits, and names the version, while a damaged file has part of a lost piece. A first seal and a `redistribute` still refuse lost rows, which leaves nothing less safe.
- **Tried or left.** A new state of proof was not needed: `ReadBack` already means read but not whole. Freeing the spare once the rest is proven was rejected, since the collector would then empty an old disk that is put back.
  Linking the stripes that are whole would save room, and is not built.
- **Test.** `TestALostPieceKeepsNoOtherFromBeingSealedAfresh`, and the rest of `store/lost_rows_test.go`.
