# Loads of a forgotten signal's dump shared their terms

- **Found by.** A model tester who wrote none of the code (bug 290).
- **How it showed.** Publishing one load published the other, with a private scan that only that had.
- **Cause.** Each joined the family of the forgotten ID.
- **Fix.** Each has a record of its own. Only a forgotten copy, loaded under its own name, still rejoins its original, whose terms it shared before.
- **Test.** `TestLoadsOfAForgottenSignalHaveTermsOfTheirOwn`.
