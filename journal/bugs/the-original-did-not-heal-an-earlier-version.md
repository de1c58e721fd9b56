# The original did not heal an earlier version with files of its own

- **Found by.** A model tester who wrote none of the code (bug 192).
- **How it showed.** The ingest that the error advised was refused as "exists".
- **Cause.** Only the latest version was searched for lost rows.
- **Fix.** Each kept version is searched, unless a later one shares its files.
- **Tried or left.** The tester's script now ends "nothing was lost", since the janitor restores those rows from the later version's stripes before the original is offered. The test runs no janitor, and so shows the ingest.
- **Test.** `TestTheOriginalHealsAnEarlierVersionWithFilesOfItsOwn`.
- **The join.** The tester's script can no longer tell, since the rows come back unaided from the append's stripes. So the test, which runs no janitor, now reads the join too.
