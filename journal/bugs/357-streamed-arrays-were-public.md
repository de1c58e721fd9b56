# `ingest_stream` stored private arrays as public

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** An outsider read arrays that had been fetched from a private signal.
- **Cause.** The command never said that its samples' origin was unknown.
- **Fix.** It says so if an array comes within the stream's first 64 KiB. A later array, or one from another cluster's private signal, needs `project=`.
- **Cost.** A program that streams arrays with no project, and whose user can read private samples, must now give one.
- **Wrong guesses.** The rule was first applied to bytes too. A tester showed that this made recorders' public scans private, and refused their appends.
- **Tests.** `test_streamed_arrays_are_as_private_as_any`.
