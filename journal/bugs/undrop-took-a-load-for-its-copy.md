# `undrop --into` took another's load for its copy

- **Found by.** A model tester who wrote none of the code (bug 204).
- **How it showed.** `undrop raw --into copy` said that `copy@1` was back, and copied nothing, since another user had loaded a dump of `raw` as `copy`. The recording went with the trash and that user's drop.
- **Cause.** A repeat of the request was known by likeness: the same checksum and time of creation. A load keeps both.
- **Fix.** A copy's record names the version that it was copied from, and a dump does not keep that. A taken name counts as a repeat only if it has that record, is still the caller's, and can be read.
- **Wrong guesses, and paths not taken.** The request's kept outcome alone would do for a lost reply, but not for a user who runs the command again. Comparing owners alone would miss a user's own load.
- **Cost.** Repeating a copy that an earlier release made is refused as "exists".
- **Test.** `TestALoadOfTheSameRecordingIsNotTakenForACopyFromTheTrash` and `TestACopyThatHasBeenGivenAwayIsNotBack`.
