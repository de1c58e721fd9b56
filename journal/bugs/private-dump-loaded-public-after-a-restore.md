# A private dump loaded as public after a restore

- **Found by.** A model tester who wrote none of the code (bug 282).
- **How it showed.** A recording that was public at the backup was made private and archived. After a restore with loss, its dump loaded public.
- **Cause.** The restored record beat the dump, though the dump was later.
- **Fix.** The rule of [the archived recording](archived-private-recording-loaded-public.md). If the two name different projects, the signal is kept to its owner. A `set` always gets a later time than the last, whatever the clocks say.
- **Tried or left.** A dump from before the lost `set` shows nothing of it. That `set` must still be repeated.
- **Test.** `TestADumpBindsItsSignalUnlessASetCameLater`.
