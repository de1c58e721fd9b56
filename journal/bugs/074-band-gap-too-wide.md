# `--band` made a gap one sample too wide

Found by a model tester that had written none of the code.

**How it showed.** At nine tenths of the rate, a gap began at 80,999 and not 81,000.

**Cause.** Its ends were scaled by a float64 reciprocal.

**Fix.** They are scaled in integers.

**Cost.** None. `verify` takes a view's gaps from the recipe: it rejects a result of the old rule, but could not notice if this fix were taken out.

**Test.** `TestANarrowBandsGapsAreExact`, in `dsp/recipe`.
