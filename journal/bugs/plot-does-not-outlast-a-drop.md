# A plot of a search failed when its results were dropped

- **Found by.** A model tester that had written none of the code.
- **How it showed.** `plot --kind dm` ended with "there is no signal".
- **Cause.** It took no hold, and nor did a `pulse` plot on its input.
- **Fix.** Both hold every version that they read.
- **Cost.** A connection for each DM. Opened one after another, those of 1,000 DMs took 15 s, so they are opened together.
- **Test.** `TestAPlotOfASearchOutlastsADrop`. The hold on a pulse's input has no test of its own.
