# Some replies described a private result in full

- **Found by.** A model tester who wrote none of the code (bug 301).
- **How it showed.** The owner of a result who could not read it got its DM, start and header from `redistribute --json`. By reading, the last call of a load also described any version to anyone who had its holding's number.
- **Cause.** Each route had to remember to withhold.
- **Fix.** Every reply of the HTTP API passes through `access.Viewer.Reply`. Only a version's owner can finish its load.
- **Test.** `TestNoReplyShowsAnOutsiderWhatIsPrivateNow`, `TestFinishingAnothersLoadDescribesNothing`.
