# Three nodes of a new rack fill up, and then no recording is sealed

**Open.** Fourteen nodes in one rack are half full of 9+3, and three join in a second rack. The janitor seals old recordings afresh as 3+3, and the three fill to over 90%. A new recording then keeps its two copies, and `chirpdb seal` refuses it for want of room. Nothing is lost, and status says that seals are waiting.

`sealRoom.allowsParting` should stop those seals at about 75%. It does on virtual time (`TestOldStripesLeaveTheLastRoomOfASmallRackToNewRecordings`), but not in a model tester's run on real processes, with disks of 24 MiB and recordings of 9 MiB. Why it fills there is not traced. `TestARecordingIsSealedThoughASmallSecondRackIsFull` is expected to fail, and shows the refusal once it is full.
