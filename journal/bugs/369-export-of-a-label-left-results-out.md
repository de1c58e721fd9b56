# `export --label` left results out, and `drop --label` deleted them

- **Found by** a model tester who wrote none of the code (bug 369).
- **How it showed.** Three nights' scans had one name, and only the last night's profile was written. A profile that a set had found current lacked the set's label, so it was not written, and went with another label.
- **Cause.** The export knew an input by its name alone, and ignored options. A result had only its job's label.
- **Fix.** A result is left out only for a later one from the same signals, by their IDs, that repeats or updates it. Each is named in a note and in the JSON. A current result gains the request's label, and goes with its last. See [What is current](../what-is-current.md).
- **Cost.** One `info` for each version that shares its name and input with another. A record is rewritten once for each new label. Dumps don't keep the gained labels.
- **Test.** `labels.txtar`, `TestALabelsExportLeavesOutOnlyWhatWasReplacedAsStale`.
- **Also weighed.** Making a new label stale. A line with the date for its label would have folded the whole archive every night.
