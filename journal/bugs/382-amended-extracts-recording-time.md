# An amended extract had a wrong `recording_time`

- **Found by** a model tester who wrote none of the code (bug 382).
- **How it showed.** With both starts moved by an hour, a burst was at 3601.5 s in the extract and at 1.5 s in the recording.
- **Cause.** The amendment kept the recording's old start.
- **Fix.** The amendment moves that start too, so the extract stays at the same sample. The moved start could place the burst, so it is marked private, as in bug 385. The migration `amended-extracts` corrects the records that are stored already, and their old pages are corrected as they are opened. A dump with the old start is stale, which a tester found missing from the first fix.
- **Cost.** Outsiders see no start for such an extract. Results that were made from one before must be made again, and `verify` refuses them.
- **Test.** `test_an_amended_extract_keeps_its_place_in_its_recording`.
