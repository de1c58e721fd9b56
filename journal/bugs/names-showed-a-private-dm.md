# Names showed a private result's DM

- **Found by.** A model tester who wrote none of the code (bug 300).
- **How it showed.** Any user read the DM in a default name, and lists of DMs or periods were added even to `--into`.
- **Cause.** Names are public, and were made alike for all jobs.
- **Fix.** A private job's names have a code in place of each DM or pulsar: an HMAC of that and the inputs' IDs, under a secret of the cluster's.
- **Cost.** A script can't work out such names, and must take them from the job. A private job's submission reads the catalog up to twice more.
- **Tried or left.** Numbering the results would put different DMs under one name, so that a name's latest version changed its DM unnoticed. A plain hash could be undone by trying DMs. Results that are stored already keep their names, as do those that are made private later.
- **Test.** `TestNoReplyShowsAnOutsiderWhatIsPrivateNow`.
