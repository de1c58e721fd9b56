# A header's key ended the embargo of an export

- **Found by.** A model tester who wrote none of the code (bug 296).
- **How it showed.** A join took `chirpdb_public_from` from another user's band, and its exported `.dada` came back public.
- **Cause.** Only the exact keys were removed, and the writer then made the rest upper case.
- **Fix.** Any key that could turn into one of the two, by case, spaces or a comment's mark, is left out.
- **Test.** `TestAnExportComesBackUnderTheEmbargoThatStillBinds`.
