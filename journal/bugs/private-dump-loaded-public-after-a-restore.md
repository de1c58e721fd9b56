# A private dump loaded as public after a restore

- **Found by.** A model tester who wrote none of the code (bug 282).
- **How it showed.** A recording that was public at the backup was made private and archived. After a restore with loss, its dump loaded public.
- **Cause.** The restored record beat the dump, though the dump was later.
- **Fix.** The rule of [the archived recording](archived-private-recording-loaded-public.md). If the two name different projects, the signal is kept to its owner. A `set` always gets a later time than the last, whatever the clocks say.
- **Tried or left.** A dump from before the lost `set` shows nothing of it. That `set` must still be repeated.
- **Test.** `TestADumpBindsItsSignalUnlessASetCameLater`.

## The original's results

- **Found by.** A model tester, as a lead.
- **How it showed.** The original and its results stayed public if the dump was loaded under another name, or was of a copy from the trash.
- **Cause.** Only the record that the load took was tightened, though the forgotten `set` had changed the whole family.
- **Fix.** The owner's load, under any name, tightens the dumped signal and each member of its family. Writing the family's shared record would be simpler, but could loosen a copy from lost+found.
- **Cost.** A load that tightens a family reads the log of changes once. Another user's load changes nothing, since anyone can write a dump.
- **Test.** `TestAPrivateDumpBindsItsOriginalsResultsAfterARestore`.
