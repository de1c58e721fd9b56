# A drain with no room refused the maintenance that adding disks needs

- **Found by.** A model tester's reading of the code, and then shown by a test.
- **How it showed.** The disks were too full for a drain to finish. Once any node had started again, `cluster maintain` said for ever that nodes were catching up.
- **Cause.** A share that had to move was compared only by moving. With nowhere to go it stayed in doubt, and so did the audits of its nodes.
- **Fix.** Such a share is compared with its present homes, which ends the doubt. It goes on trying to move.
- **Cost.** A comparison at each try, while a move has nowhere to go.
- **Tests.** `TestADrainThatHasNoRoomHoldsUpNoMaintenance`, `TestADrainThatHasNoRoomEndsNoAuditWithoutAComparison`.
