# A pipe's later arrays were deleted

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** Of three `np.save` arrays in one pipe, the first was stored, with success.
- **Cause.** The reader only noted what followed, as it does for a file.
- **Fix.** The pipe breaks at the array's end. The first is stored, the command fails, and the spool is then a recording that begins at the next.
- **Tests.** `TestAPipeIsReadToItsEnd/and_its_later_arrays_are_kept`, `TestASpooledArray`.
