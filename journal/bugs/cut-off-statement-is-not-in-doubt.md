# A statement that lost the catalog seemed to have failed

- **Found by.** A model tester that had written none of the code.
- **How it showed.** A job's statement on a node that was cut off gave `58000`, and the job committed.
- **Cause.** `40003` was given only if the statement had been cancelled.
- **Fix.** A submission, a job that has not been seen to end, a commit of drops and any other change give `40003` whenever they are broken off or meet `Unavailable`.
  The first try missed single jobs, since a state that is not known counts as ended.
- **Cost.** A change that met `Unavailable` before it did anything is also called doubtful.
- **Test.** `TestWhatLosesTheCatalogIsInDoubt`.
