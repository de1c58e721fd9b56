# A group that moved twice read as lost

**Found by** a model tester that had written none of the code.

**How it showed.** Reads failed though two running nodes had every piece, and `accept-loss` then made half the samples gaps.

**Cause.** A place keeps one earlier pair. A second [early commit](001-move-ended-early.md) overwrote the pair that had the files.

**Fix.** Moves no longer end early. For a group that has ever moved, `accept-loss` asks every segment, and refuses unless all answer. Keeping every earlier
site in the record was considered, but says nothing of the groups that are already in that state.

**Cost.** While any node is down or any disk has failed, a loss in a group that has moved can't be accepted.

**Tests.** `TestAGroupThatIsSentOnDuringAMoveCanBeRead`, `TestAGroupThatAnEarlierReleaseLeftHalfMovedIsFinished`.

**What went wrong on the way.** The script first said that the drains never began: one new home was filled before the other. They are now filled together.
