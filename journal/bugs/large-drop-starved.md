# A large drop starved while any signal was handed over

- **Found by.** A model tester that had written none of the code. The fix of [110](110-large-drop-was-partial.md) had caused it.
- **How it showed.** Beside one unrelated gift a second, a drop of 2,000 results ended only when the gifts did, after two minutes.
- **Cause.** Every gift and undrop rewrote one key, and any change to that made the drop plan everything again.
- **Fix.** The key has gone. The drop [locks its own names](large-drop-holds-up-listings.md), and minds no others.
- **Cost.** A gift of one of those names waits for the drop.
- **Test.** `TestALargeDropHoldsUpOnlyChangesToItsOwnSignals` in `internal/storage/store`.
- **What else was tried.** Reading the key's history for the drop's own names worked, but the commit still needed a moment without any gift.
