# An `.svg` kept a header's control characters

- **Found by.** A model tester who wrote none of the code (bug 274).
- **How it showed.** The file was not valid XML.
- **Cause.** Only XML's special characters were escaped.
- **Fix.** The page replaces any character that is not graphic, in all its text.
- **Cost.** None.
- **Test.** `TestAnSVGIsValidXMLWhateverItsTitle`.
