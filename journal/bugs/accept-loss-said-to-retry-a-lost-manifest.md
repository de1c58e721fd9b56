# `accept-loss` gave `unavailable` for a manifest that was lost for good

**Found by** a model, as a lead from reading.

**How it showed.** With both copies of a manifest's page gone, and no node having it in memory, every try failed with an error of the kind that says to retry, and named no remedy.

**Cause.** The error of reading the page was passed on as it was.

**Fix.** It is a refusal that names the segments and the remedies. A purge clears the status and frees the files.

**Not done.** The rows under that page are not salvaged. Only the page says which samples each file has, so that needs the original.

**Test.** `TestALossIsNotAcceptedWithoutAManifestAndTheErrorSaysWhatToDo`.
