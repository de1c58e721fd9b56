# A long reboot during a drain unsealed recordings for good

- **Found by.** A model tester who wrote none of the code (bug 177).
- **How it showed.** With the six nodes left that 4+2 needs, one was away past `--repair-after`. The recording got two copies.
- **Cause.** While any node drained, the room for stripes left out those that were lost.
- **Fix.** Only an administrator's drain or removal changes that room.
- **Cost.** A drain that needs a lost node's place waits until it returns or is removed.
- **Test.** `TestANodeThatIsAwayDuringADrainNarrowsNoCode`.
