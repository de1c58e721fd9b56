# An archive guessed that the feeds were linear

- **Found by** a model tester who wrote none of the code.
- **How it showed.** With no `FD_POLN`, a circular feed's V/I of 0.9 read as 0.
- **Cause.** PSRFITS must name the feeds, and the export wrote `LIN` by default. A plot did the same.
- **Fix.** Four products with no feeds are refused for `.ar` and `.sf`, and a plot draws only their total. A result's header can't be amended, and its recording may be gone, so `export --feeds` is the remedy. `generate` now states its feeds.
- **Cost.** Scripts that export four products of such recordings need that option.
- **Test.** `TestFourProductsAreExportedOnlyWithTheirFeeds`.
