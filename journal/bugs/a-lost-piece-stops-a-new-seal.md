# A lost piece stops a recording from being sealed afresh (open)

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** One piece of a partial stripe was lost for good, so the others kept their one copy after the upgrade. A drain that needed a narrower code waited, and did not name the recording.
- **Cause.** A seal writes every stripe of a holding again, or none. For the same reason it needs room for all the parity.
- **Fix.** Only the drain's message, which now names the version and the remedy. The original or `accept-loss` ends both waits, and status shows the rows at risk meanwhile.
- **Tried or left.** The lost piece could be listed with two missing copies among the new stripes. That was not built: moves and proofs count on a sealed holding having only stripes. Linking the stripes that are whole would also save the room.
- **Test.** `TestALostPieceKeepsNoOtherFromBeingSealedAfresh`, which is expected to fail, and `TestADrainNamesTheVersionThatLostRowsKeepFromBeingNarrowed`.
