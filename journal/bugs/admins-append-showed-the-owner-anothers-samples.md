# An administrator's append showed a signal's owner another user's samples

- **Found by.** A model tester. It was what remained of bug 292.
- **How it showed.** With no `project=`, an administrator appended an array from Bob's `@owner` signal to Ann's. Ann read it.
- **Cause.** The check compared projects and dates, and forgot that a signal's owner reads it too, and need not be the caller.
- **Fix.** If the owner is someone else, each project that the samples may come from must let them in.
- **Cost.** An administrator must give the project to append to another user's `@owner` signal.
- **Test.** `TestAnAdministratorsAppendShowsItsOwnerNobodyElsesSamples`.
