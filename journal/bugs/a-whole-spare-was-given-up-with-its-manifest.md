# A sealed recording was given up with its manifest, though its spare was whole

- **Found by** a model tester who wrote none of the code. It took two restores and a purge of lost+found. Every command then advised purging the recording.
- **Cause.** A spare stood in only piece by piece, as found from the version's own manifest.
- **Fix.** If a page is lost and the spare is whole, the janitor or `accept-loss` seals the version again from the spare's manifest (`takeUpSpare`).
- **Not done.** The tester once saw a like loss with no stripes, whose rows only an open append still listed. Other holdings of the name are not tried.
- **Test.** `TestASealedRecordingThatLosesItsManifestIsSealedAgainFromItsSpare`.
