# Strays kept a group on a full home

**Found by** a model tester, on a cluster that 73ec1df had [wedged](a-group-that-fits-nowhere-filled-every-disk.md) and that was then upgraded.

**How it showed.** Five disks stayed full of the same half copy, and one of them was a home. 51 of 120 rows had one counted copy, and the drain and the audits never ended.

**Cause.** With every disk full, no next home could be named. Strays gave up their surplus files only for a group that had a move, so they kept trying to hand over to the full home.

**Fix.** A stray whose handing over is refused for lack of room deletes its surplus files too, under the same rule: a home and another node must each have read theirs.

**Cost.** A few more calls for each such try.

**Tests.** `TestStraysMakeRoomForAGroupToLeaveAFullHome`. A tester had shown that three guards of that rule could be removed without failing a test of room. `TestASurplusCopyGoesOnlyOnTheWordOfAHomeAndAnotherNode`
and `TestTwoStraysDoNotCountOnEachOther` now fail without each.
