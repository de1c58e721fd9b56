# One full disk blocked a recovery

- **Found by.** A model tester who wrote none of the code (bug 211).
- **How it showed.** Three nodes restarted while one's only disk was full. Nothing was served, and the error said that it did not answer.
- **Cause.** A promise needed a new file, and its refusal was dropped. Had it succeeded, that node might have had the latest log, with no room to found from it.
- **Fix.** On a full disk the promise is overwritten in place. A node that has failed to found lends its files to another, which checks that they end where was promised. Refusals are passed on.
- **Cost.** A new call between nodes. A full node that is needed for a majority, as with six seats and a rack down, still stops the catalog, and the error now says why.
- **Other options and wrong guesses.** Passing over the full node is unsafe with three, since one of the other two may have an old disk.
- **Tests.** `TestAFullNodeLendsTheLatestLog`, `TestAnotherNodeFoundsFromTheLogOfAFullOne`. The overwrite is shown only by the tester's script, since a full disk needs a mount. **A full node that a majority needs is an open bug**, which `TestARecoveryEndsThoughItsMajorityNeedsAFullNode` shows in the simulation, as an expected failure.

## A full node that a majority needs

- **Fix.** A running member holds room for its successor in the file `reserve`: a quarter more than its database, and 4 MiB. It gives that up as the next member starts.
- **Wrong guess.** At first only a recovery got the room. A model tester saw that a restarted node could then not rejoin on a disk with room for just two copies, which `TestARejoinHasRoomOnADiskThatHasFilled` shows.
- **Cost.** That room, which the manual already asked for, is no longer shown as free.
- **Still open** if another program takes each byte as it is freed, as the script's does every 50 ms with `--rack`. That node can then store nothing, so it is a third failure of six. Leaving it out of the new incarnation's voters was tried in the model, as `FULL_LEFT_OUT`, and loses a commit. Having it also abstain from later recoveries was not built: after a second power cut, the same four nodes could then not recover even with room.
- **Test.** `TestARecoveryHasRoomOnADiskThatHasFilled`, on a small mount. The simulation's test remains as the expected failure.
