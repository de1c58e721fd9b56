# One wild sample blinded a search of floats

- **Found** by a model tester who wrote none of the code (bug 233).
- **How it showed.** A sample of a million times the noise hid every burst within 4 s.
- **Cause.** A cell with a millionth of a neighbour's mean was taken for rounding.
- **Fix.** A [flooded](brightest-burst-was-not-listed.md) cell silences no other. That still lost a burst 50 ms from the spike, so up to eight values that dwarf their neighbours now count as dropouts.
- **Cost.** One more pass over floats.
- **Left.** One still rang [through filters](wild-samples-rang-through-filters.md). [Longer runs](five-wild-samples-misled-a-search.md) needed another rule.
- **Tests.** `TestWildSamplesHideNoBurst`.
