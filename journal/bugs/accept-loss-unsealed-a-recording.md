# `accept-loss` silently left a sealed recording in two copies

- **Found by.** A model tester who wrote none of the code, as a lead.
- **How it showed.** The new version had no stripes, and nothing said so.
- **Cause.** It is written as copies, and nobody had asked for its seal.
- **Fix.** The janitor seals a version that stands in for one with stripes.
- **Test.** `TestWhatIsLeftOfASealedRecordingIsSealedUnasked`.
