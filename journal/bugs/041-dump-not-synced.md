# A dump to a device was never synced

**Found by** a model tester that had written none of the code.

**How it showed.** A dump to a thin volume that had run out reported success, from the command and from Python, and could not be loaded.

**Cause.** Only a sync reports a failed writeback, and devices were just closed.

**Fix.** Devices are synced. So are standard output and an open Python file, which had the same mistake. A failed sync of a new file's directory
was ignored too, and is now an error unless the directory merely can't be opened.

**Cost.** The wait for the sync.

**Tests.** `TestAStreamToADeviceFailsIfItCannotBeSynced` and `test_a_dump_fails_if_its_device_or_file_cannot_be_synced`. Both stand in for the
failing sync, since a failing device needs root. The tester's script uses a real one.
