# An append moved a scan by up to half a sample

- **Found by.** A model tester that had written none of the code.
- **How it showed.** A scan one second later, at 835937.5 Hz, was stored 598 ns late.
- **Cause.** The gap was rounded to whole samples, and the rest ignored.
- **Fix.** The node refuses a start that is over 1 ns from one of the signal's samples, and names the nearest. That covers every client.
  Resuming or mending an append that is already stored keeps the old tolerance.
- **Cost.** A start that is rounded to microseconds, as a Python `datetime` is, may be refused.
- **Test.** `TestAnAppendKeepsItsSamplesTimesOrIsRefused`.
- **What was tried.** Keeping each scan's own start would need a time axis in pieces, in every job and export. It was not built.
