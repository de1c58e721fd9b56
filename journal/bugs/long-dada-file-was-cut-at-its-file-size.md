# A piped DADA file was cut at its `FILE_SIZE`

- **Found by.** A model tester who wrote none of the code, in the fix for blank headers.
- **How it showed.** A sound file that was longer than its `FILE_SIZE`, after one that was not, lost the excess. So did a single file with a packet of zeros just there.
- **Cause.** The reader took the want of a header for proof that one had been overwritten.
- **Fix.** It cuts only if the next header, or the pipe's end, lies where one more such file would put it, or the next `OBS_OFFSET` shows too many bytes. It now looks 1 GiB ahead, and not 256 MiB.
- **Cost.** A pipe that runs past a `FILE_SIZE` of under 1 GiB is read that much further, once, before more is sent.
- **Tests.** `TestAPipedDADAFileMayBeLongerThanItsFileSize`. A fault that lasts beyond the look-ahead is still open, in `TestARunThatIsMisdatedForLongerThanTheSlack`.
