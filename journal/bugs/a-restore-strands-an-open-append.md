# A restore strands an append to a recording that was sealed since

- **Found by.** A model tester who wrote none of the code (bug 215).
- **How it showed.** The name could not be read, and resuming got nowhere.
- **Cause.** By reading: taking up stripes passes over open versions, and closing needs the freed pages.
- **Fix.** Open, and not yet tried. The open append should be rebased.
- **Cost.** None yet.
- **Test.** The store's test of an append that was open at the backup, which is expected to fail.
