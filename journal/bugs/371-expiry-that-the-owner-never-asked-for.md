# A result was deleted by an expiry that its owner never asked for

- **Found by** a model tester who wrote none of the code (bug 371).
- **How it showed.** A result that was given away kept its giver's `--keep`. A remade result took the old version's whole life for its own. `set --owner --keep` expired another user's recording.
- **Cause.** `set` cleared only a recording's expiry. `remake` reckoned a `--keep` from the old version's times, which was right until `set --keep` existed.
- **Fix.** A gift clears any expiry, and only an administrator may give one with it. `remake` sets none. The migration `given-expiries` clears that of each result whose owner is not its maker, or whose job looks like a remake, with an event.
- **Cost.** A remade quick look now stays until it is dropped. The migration also clears an expiry that the new owner did ask for, since nothing shows which. It can't recognise a remade result whose job is no longer on record.
- **Test.** `TestAGiftCarriesNoExpiryOfTheGivers`, `TestAnUpgradeKeepsAResultThatWasGivenAwayWithItsExpiry`, `TestAResultIsRemadeOnlyAsItWasMade`, which used to assert the inherited expiry.
