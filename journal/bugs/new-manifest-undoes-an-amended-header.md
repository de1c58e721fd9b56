# An original that replaced a lost manifest undid an amendment of the header

- **Found by** a model tester who wrote none of the code.
- **How it showed.** The name had its old source, position and feeds again, with no word. An amended frequency or start was refused.
- **Cause.** The source was compared with the amendment in all but its header.
- **Fix.** It is refused unless it has each key as the amendment changed it.
- **Cost.** None.
- **Test.** `TestAnAmendedRecordingWhoseManifestIsLostIsIngestedAgain`.
