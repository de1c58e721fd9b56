# Header keys meant different things for `.npy` and DADA

- **Found by.** A model tester that had written none of the code.
- **How it showed.** On a `.npy`, `--header KEY=` stored an empty key and `DEDISPERSED_DM=` left the DM. DADA with only that key was refused, and with a constant too got each channel's centre as its reference.
- **Cause.** Each reader had its own code for them.
- **Fix.** An empty value removes an array's key, or its DM. Both formats take a job's defaults for what a dedispersion leaves out.
- **Cost.** A handwritten DADA header that means each channel's centre must say `DEDISPERSED_REFERENCE 0`, as exports always have.
- **Test.** `TestAnEmptyValueRemovesAKeyOfAnArray` and `TestDADAWithOnlyADMTakesAJobsDefaults`.

**What it missed.** Another tester gave a `.npy` only `DEDISPERSED_REFERENCE`, which stayed in the header and changed nothing. It now changes the dedispersion that the file states. See `TestAKeyChangesOnePartOfADedispersionThatIsKnown`.
