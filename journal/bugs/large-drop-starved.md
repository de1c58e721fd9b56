# A large drop starved while any signal was handed over

- **Found by.** A model tester that had written none of the code. The fix of [110](110-large-drop-was-partial.md) had caused it.
- **How it showed.** Beside one unrelated gift a second, a drop of 2,000 results ended only when the gifts did, after two minutes.
- **Cause.** Every gift and undrop rewrote one key, and any change to that made the drop plan everything again.
- **Fix.** The key holds the name. The drop reads the key's history, and plans again only if it finds one of its own names, or can't read it.
- **Cost.** One read for each gift or undrop during the planning. The commit itself still needs a moment without any, and is repeated until it has one.
- **Test.** `TestALargeDropMindsOnlyGiftsOfItsOwnSignals` in `internal/storage/store`.
