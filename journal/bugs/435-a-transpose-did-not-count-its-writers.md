# A transpose at many DMs did not count its writers' memory

- **Found by.** A model tester who wrote none of the code. A filter of 128 KiB at 1,024 DMs took nodes with a budget of 256 MiB to 850.
- **Cause.** A task keeps a writer open for each DM, and was billed only for their rows. A writer also has a packer, a file's sums and parity, and the calls that copy it.
- **Fix.** Both methods bill 96 KiB more for each writer. The script's nodes then peaked at 521 to 589 MiB, where 682 are allowed.
- **Cost.** A transpose at a thousand DMs needs a budget of about 200 MiB, and is refused with the cause on a smaller one.
- **Test.** `TestATaskIsBilledForEachWriterThatItKeepsOpen`.
