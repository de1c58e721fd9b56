# Gifts made at once passed a quota

- **Found by.** A model tester that had written none of the code.
- **How it showed.** Twelve at once gave a user 11 times their quota.
- **Cause.** `set` checked the room, and threw away the conditions under which it stayed.
- **Fix.** It commits on them, as jobs and loads do.
- **Cost.** Gifts to one user with a quota take turns.
- **Test.** `TestRacingGiftsStayWithinAQuota` in `internal/storage/store`.
