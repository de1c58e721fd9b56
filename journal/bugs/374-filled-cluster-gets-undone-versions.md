# A cluster that was filled from dumps got versions that had been undone

- **Found by** a model tester who wrote none of the code (bug 374).
- **How it showed.** A wrong amendment was dumped and then dropped. The manual's line loaded it, with its old embargo.
- **Cause.** The line takes the highest number for the latest version, and nothing made that true.
- **Fix.** A run renames the dump of a version that is later than its recording's latest, and renames it back after an undrop. It also dumps the latest version of each recording that it finds, whatever the conditions. See [A folder of dumps](../a-folder-of-dumps.md).
- **Cost.** A script that names such a file finds it under `.undone`. A second listing, if the conditions are narrower than `--kind recording`.
- **Test.** `folder.txtar`.
- **Failed first.** Only a run with conditions set dumps aside. A tester undid an amendment, dumped that one name as the manual says, and dropped it, so no such run saw it again. The dump of one name now does the same.
