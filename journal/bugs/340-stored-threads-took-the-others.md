# Storing some threads of a spool deleted the others

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** A refused VDIF spool was stored with `--threads 0`, as its error advised, and was then gone, with thread 1.
- **Cause.** A spool was deleted once its reader had passed every byte, stored or not.
- **Fix.** The reader reports the threads that it passes over. A spool that is given as a file stays until each has been stored, and a replay with other threads does not replace it.
- **Cost.** The threads that a live pipe's own `--threads` passes over are named but not kept, since they would fill the disk of a recorder that drops them on purpose.
- **Tests.** `TestASpoolThatIsGivenAsAFile/stays_until_all_its_threads_are_stored`, `TestASpoolStaysUntilItsRestAndItsThreadsAreStored`.
