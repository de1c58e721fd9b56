# PRESTO barycentres an unknown telescope from the Earth's centre

- **Found** by a model that read the manual.
- **How it showed.** An export for a telescope that PRESTO lacks is written, with a note. One with no `TELESCOPE` had no note, though the harm is the same: up to 21 ms in barycentred times.
- **Cause.** These formats have no place for a site's position, and PRESTO's list of sites is compiled in.
- **Fix.** The note is given for a missing `TELESCOPE` too.
- **Why it is not refused.** The file's times are topocentric and right, and it says so. PRESTO's source shows that it warns when it takes the Earth's centre. A refusal would stop scripts whose files go to other programs, or to `-nobary`, and no file that could be written would be better.
- **Test.** `TestEveryExportNamesATelescopeAsItsReadersDo`, and `TestAnExportWithNoTelescopeSaysWhatPRESTOWouldDo`.
