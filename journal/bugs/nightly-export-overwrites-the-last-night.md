# A nightly export replaced the only copy of the night before

- **Found by** a model tester who wrote none of the code, while attacking the fixes of bugs 368 to 389.
- **How it showed.** Each night's scan had one name, and was folded, exported and dropped. Each profile was its name's latest, so all had one file.
- **Cause.** The export replaces a file, as it should after a fold has been made again, and could not tell whose the file was.
- **Fix.** If an earlier signal had the name of one of a result's sources, and the file is older than that source, the result goes to `NAME@VERSION`, with a note.
- **Cost.** A scan that was ingested again after a slip also keeps its old file. The rule compares the file's time with the cluster's.
- **Test.** `labels.txtar`.
- **What the next tester found.** That missed a file written after the next ingest, and scans with their own names whose results share one. The file is now taken to be of the version that was the latest when it was written, and their sources are compared. My first try looked for that version in the trash, where results never go. If it is gone, the file is kept unless the result is named for an input whose name no other signal has had. A file that is newer than the result is still replaced, so two nights under two labels must be exported in order.
