# An earlier release's `.npy` of a weighted spectrum was left open

- **Found by.** A model tester that had written none of the code.
- **How it showed.** The ingest began, failed on a gap, and told the user to resume.
- **Cause.** [The fix](npy-lost-what-its-power-is.md) that marks such a file in its header took out the check of its gaps. Release 73ec1df writes no such mark.
- **Fix.** Both are checked.
- **Left.** With no listed gap, that release's file of a filterbank's spectrum can't be told from one of voltages: it has neither `FROM_DETECTED` nor weights. It is stored as a plain spectrum, as that release stored it, and its `ifft` is no filterbank. The same goes for a profile's, though that has `bins`.
- **Cost.** None.
- **Test.** `TestAnEarlierReleasesWeightedSpectrumIsRefusedWhenOpened`.
