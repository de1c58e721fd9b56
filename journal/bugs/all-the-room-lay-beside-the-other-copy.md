# All the free room lay beside the other copy

- **Found by.** A model tester who wrote none of the code (bug 183), and the simulation, where `split-in-drain,1,3` failed 6 of 112 runs.
- **How it showed.** With one large disk and three small ones, rows stayed at one copy, though two of everything would fit. In the simulation a drain stuck for want of room.
- **Cause.** Nothing ever moved one group for another's sake. And a group was not split if its own half copy had taken the room that it needed.
- **Fix.** A group that must move, and finds no room, has the disks that it could use send other groups, or parts of them, to the node that it can't (`maintain/makeway.go`). A half copy counts as room.
- **Cost.** Up to twice as much is copied. The groups that make way may leave their placement, as in any repair.
- **What else was weighed.** A first cure moved only whole parts of the same group. That mended the simulation, but could help neither full disks nor other groups. The second took the other copy's node from the group's goal, and failed 1 of 201 runs, in which a home had been lost and had returned. By reading, the goal then had that home in the other slot, or not at all; two tests show that either sticks. It now goes by the homes.
- **Test.** `TestOtherGroupsMakeWayWhenTheOnlyRoomIsBesideTheOtherCopy`, `TestAGroupIsSplitThoughItsOwnHalfCopyHasTheRoom`.
