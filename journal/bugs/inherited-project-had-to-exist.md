# Samples could not be stored again if their project did not exist

- **Found by.** A model tester of restores.
- **How it showed.** Once a Python program had read a version from `lost+found`, every ingest with no `project` failed with "there is no project lost+found".
  So did one after reading a signal whose project had been removed, and `chirpdb ingest` of an export of either.
- **Cause.** An ingest checks that its project exists, to catch a typing mistake. It did so for an inherited one too, though a signal may be private to a project that does not.
- **Fix.** An inherited project need only have a valid name, as in a dump. The copy is private just as its original is.
- **Cost.** A new field, `inherited`, in the ingest's request. Python lists the projects once for an ingest that inherits one, and sends the field only if that is
  missing, since earlier releases refuse a field that they don't know.
- **Test.** `test_samples_stay_private_to_a_project_that_does_not_exist`.
