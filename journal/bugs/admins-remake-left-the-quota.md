# A result that an administrator remade left its owner's quota

- **Found by.** A model tester who wrote none of the code (bug 307).
- **How it showed.** It counted against the administrator, and her `drop --label` missed it.
- **Cause.** A commit charged its caller, and named the caller as the maker.
- **Fix.** Both are the name's owner. Her quota does not refuse an administrator, as in a gift. The migration `charges` does the same for stored results.
- **Test.** `TestAQuotaCountsAllOfItsUsersResults`.
