# A set kept a date that had passed

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** `set raw --project @owner` left a signal public, if an earlier embargo of it had ended.
- **Cause.** What a `set` leaves out stays as it is, and that included the date.
- **Fix.** A project that is named keeps only a date that is yet to come.
- **Test.** `TestAProjectThatIsSetKeepsOnlyADateThatIsYetToCome`.
