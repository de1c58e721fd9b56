# A fault of format stranded the rest of a scan

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** After one garbled DADA header, or 20,480 gaps in one GUPPI batch, no command stored anything more.
- **Cause.** A pipe's reader refused as a file's does, and every rerun met the same fault.
- **Fix.** A spooled reader leaves out what is faulty and goes on at the next header that fits. If none does, it names the byte at which the pipe breaks, and the pass is run again on a pipe that ends there. Gaps that neighbouring channels share are joined, in files too, and any that are still too many are widened. See [the new spool](../the-spool-rebuilt.md).
- **Cost.** The whole file behind a bad DADA header is a gap, though its bytes are kept.
- **Tests.** `TestASpooledPipeStoresAllThatIsSoundAndKeepsTheRest`, `TestASpooledPipeBreaksWhereAnotherObservationBegins`, `TestABatchOfGUPPIHasNoMoreGapsThanCanBeStored`, `TestASpoolWithoutItsMiddle/is_stored_up_to_a_fault_and_keeps_the_rest`.
