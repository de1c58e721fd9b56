# An amended recording with a lost manifest refused its original

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** The ingest was refused as "exists", with or without the amended option.
- **Cause.** It looked for a lost page in the amendment, and not in the recording under it.
- **Fix.** It looks in the recording. The source must have the amended description, since it becomes the latest version, and the refusal says so.
- **Cost.** None.
- **Test.** `TestAnAmendedRecordingWhoseManifestIsLostIsIngestedAgain`.
