# A purge beside a resume kept the files for ten minutes

- **Found by.** A model tester who wrote none of the code (bug 197).
- **How it showed.** Nothing was listed, and all the files stayed.
- **Cause.** The resume registered the writer of the dropped ingest again, and collectors pass over a live writer's files.
- **Fix.** The writer of a version that is to be purged is not registered again.
- **Test.** `TestAResumeThatAPurgeOvertakesKeepsNoFiles`.
