# After a restore, arrays of private samples were stored public

- **Found by.** A model tester who wrote none of the code (bug 284).
- **How it showed.** A user's first private recording was newer than the backup. Arrays that she had fetched from it were public when she stored them.
- **Cause.** The restore lost the note that she had been able to read private samples.
- **Fix.** After a restore with loss everyone counts as having been able to. This also covers clusters that were restored earlier.
- **Cost.** On such a cluster Python needs `project="none"` to store a public array, and an ordinary user needs it to append to a public signal.
- **Tried or left.** Refusing every append without a project would also cover samples of one forgotten project that go to another's signal. It would stop every observer's pipeline after a restore, for good, and was not chosen.
- **Test.** `TestAnArrayOfUnknownOriginIsNeverTakenForPublic`.
