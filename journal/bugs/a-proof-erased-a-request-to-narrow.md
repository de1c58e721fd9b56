# A proof could erase a drain's request for narrower stripes

- **Found by.** A model that reviewed the design, by reading.
- **How it showed.** In a test, the mark had gone after the proof. The drain would have waited for the next day's walk.
- **Cause.** One key asks for a seal, a proof and a narrower code, and the proof always deleted it.
- **Fix.** The proof leaves the key if it has been written since the proof began, or if the code has no room.
- **Test.** `TestAProofLeavesTheRequestForNarrowerStripes`.
