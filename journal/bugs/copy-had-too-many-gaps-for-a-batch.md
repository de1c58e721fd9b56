# A copy had too many gaps for a batch

- **Found by.** A model tester that had written none of the code.
- **How it showed.** A copy of a much zapped filterbank failed in mid-ingest, stayed open, and was told to resume.
- **Cause.** After dedispersion each channel has its own gaps. A batch takes 16,384, and its length was chosen from its bytes alone.
- **Fix.** A client that knows its gaps asks for shorter batches with `most_batch_samples`. If they would be under 8 samples, or both over 4,096 and 16 times as many as usual, the ingest is refused before it begins. Any other source that passes the limit is told to drop the version.
- **Cost.** A new field, sent only with over 16,384 gaps.
- **Test.** `test_a_copy_keeps_more_gaps_than_a_batch_has_room_for` and `TestBatchesAreTheLongestThatHaveRoomForTheirGaps`.
- **What it missed.** A caller that asked for too small a `most_batch_samples` was told that its samples had too many gaps, which the node can't know. A model tester found that. The refusal now names the least that serves: `TestTooShortBatchesAreRefusedWithTheLeastThatServes`.
