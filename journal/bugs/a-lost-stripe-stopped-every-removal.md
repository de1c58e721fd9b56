# A lost stripe stopped every removal

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** Once a stripe had lost rows for good, even an empty node could not be removed.
- **Cause.** Its surviving pieces had no margin, so they counted as missing, and could be read, so they never counted as lost. Nor were they handed over, since that waited for all homes to have their files.
- **Fix.** A file is missing only if its own home lacks it, and is handed over once its own home has it.
- **Cost.** None.
- **Test.** `TestAStripeThatHasLostRowsForGoodHoldsUpNoRemoval`.
