# With over 64 disks a seal never checked for room

- **Found by** a model tester who wrote none of the code (bug 402). A seal that could not fit filled the disks at every try.
- **Cause.** The check gave up unless every disk had told its free space, and only a sample do.
- **Fix.** A silent disk counts as having ample room, which is the least that it can have.
- **Cost.** On a large cluster the estimate is up to a quarter too low.
- **Tests.** `TestADiskThatHasNotToldItsRoomCountsAsHavingAmple`.
