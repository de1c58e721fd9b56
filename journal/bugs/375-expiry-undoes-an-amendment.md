# An expiry took an amendment first, so the name meant the uncorrected version again

- **Found by** a model tester who wrote none of the code (bug 375).
- **How it showed.** For 2 s to an hour, or for as long as anyone's join read the first version. An hourly line folded the slip meanwhile.
- **Cause.** The first version was put off because its amendment needed it, and nothing held back the amendment.
- **Fix.** A name's latest version expires last: it first drops the earlier ones that are due, and waits for any that must stay. An amendment that is itself due and unneeded no longer holds its recording, since it can read that in the trash. `set` refuses an expiry for only the latest version of a recording.
- **Cost.** `db.set(signal, keep=...)` on an amended or appended recording's latest version is refused. Name the signal instead.
- **Test.** `expiry_test.go` in `internal/storage/store`.
- **Also weighed.** One commit for all of a name's due versions. The order gives the same invariant, and needs no large drop for a recording of thousands of appends. A result that is kept for less time than an earlier one still gives way to it: that is a quick look over a lasting result, and holding it back would break `--keep`.
