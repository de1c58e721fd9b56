# Some sources that an earlier release stored are not known again (open)

- **Found by.** Model testers, and the model that let such files [restore lost rows](originals-refused-after-the-upgrade.md).
- **How it shows.** After an upgrade from 73ec1df, a finished ingest that is repeated is refused as "exists" if it was of VDIF that begins or ends with invalid frames,
  of DADA with only `DEDISPERSED_DM`, or of a whole dask array. Those files are also refused when the manifest is lost, though `--header DEDISPERSED_REFERENCE=0` gets the DADA file through.
  VDIF that ends with invalid frames restores lost rows from a pipe, and then exits 1. GUPPI with lost blocks takes the same path, and was not run.
- **Cause.** Fixes changed the start, length or dedispersion that these sources are read with. The fingerprint covers that description, `canReplace` compares it, and a pipe's trailing gap is not known in time.
- **Fix.** Not tried. Each reader would have to give the earlier description and fingerprint too. Nothing is lost or wrong: the source can be ingested under another name.
- **Test.** `TestAnIngestThatLeftOutInvalidEndsCanBeRepeated` is expected to fail. It stands in for the earlier release with a file of the valid frames, and shows only the repeat.
