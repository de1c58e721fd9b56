# Text before a DADA header shifted every sample

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** A remote shell's greeting exchanged the polarisations, with success.
- **Cause.** It was taken for a key, and counted into `HDR_SIZE`.
- **Fix.** As many bytes of padding then follow the header's supposed end. If their number matches a line's start, and the text is unlike a header's, it is passed over. If only the number matches, the input is refused, with both values of `HDR_SIZE`.
- **Wrong guesses.** Requiring `HEADER DADA` on the first line would refuse the many headers that lack it.
- **Tests.** `TestTextBeforeADADAHeaderShiftsNoSample`.
