# Some sources that an earlier release stored are not known again

- **Found by.** Model testers, and the model that let such files [restore lost rows](originals-refused-after-the-upgrade.md).
- **How it shows.** After an upgrade from 73ec1df, a finished ingest that is repeated is refused as "exists" if it was of VDIF that begins or ends with invalid frames,
  of DADA with only `DEDISPERSED_DM`, or of a whole dask array. Those files are also refused when the manifest is lost, though `--header DEDISPERSED_REFERENCE=0` gets the DADA file through.
  VDIF that ends with invalid frames restores lost rows from a pipe, and then exits 1. GUPPI with lost blocks takes the same path, and was not run.
- **Cause.** Fixes changed the start, length or dedispersion that these sources are read with. The fingerprint covers that description, `canReplace` compares it, and a pipe's trailing gap is not known in time.
- **A wrong guess.** It was thought that each reader would have to give the earlier description and fingerprint too.
- **Fix.** The samples decide, as they do when lost rows are restored. A version now records the release that began it. If that is another, and the request is otherwise a repeat, the node asks for every sample and compares it.
  A pipe is read through its trailing gap before it is called longer. For a lost manifest, the Go client offers the source again without the gaps at its ends, and the node compares dedispersions as it does to restore rows.
- **Rightly refused.** A whole dask array that an earlier package stored with no description, or a copy that it stored with no weights, is not the signal that the same call makes now. To accept the repeat would say that those were stored.
- **Cost.** Such a repeat sends all its samples, every time.
- **Tests.** `TestAnIngestThatLeftOutInvalidEndsCanBeRepeated`, `TestAnOriginalWithInvalidEndsReplacesALostManifest`. VDIF, a pipe of it and the DADA file were also repeated on a cluster that 73ec1df had filled.
