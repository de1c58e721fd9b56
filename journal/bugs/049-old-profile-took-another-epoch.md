# A loaded profile of 0.2.0 took its epoch from another recording

**Found by** a model tester that had written none of the code.

**How it showed.** In a cluster with another `psr@1`, the exported archive was 0.039 turns off, with no word. At home it could not be exported once its recording was archived.

**Cause.** 0.2.0 kept no start time with a result, so the client looked its input up by name. SQL's `recording_time` and `plot` did the same.

**Fix.** The upgrade writes the input's checksum and start, and the recording's start, into each result. A pass does that for clusters that are already converted,
and skips results that were loaded. The lookups by name are deleted, and `plot` compares checksums.

**Cost.** A profile whose input had gone before this release, or that was dumped without these fields, can't be exported with times. That is refused, with the cause.

**Tests.** `TestAConvertedProfileGetsTheStartOfItsOwnInputOnly`, and `traceInputs` on the stored clusters.
