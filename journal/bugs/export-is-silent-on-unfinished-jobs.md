# A label's export said nothing of a result that came while it ran

- **Found by** a model tester who wrote none of the code, while attacking the fixes of bugs 368 to 389.
- **How it showed.** A job of the hourly line ended during the export. The drop that followed was no longer refused, and deleted a result that had no file.
- **Cause.** The export listed results once, and never looked at jobs.
- **Fix.** It writes what there is, and then fails if a job of the label is unfinished, or if a result has come since its listing.
- **Cost.** Two more listings. An export of a set that is still running now exits with 1. A job that is submitted and ends between the export and the drop is still not seen.
- **Test.** `TestAnExportFailsForAResultThatItDidNotList`.
