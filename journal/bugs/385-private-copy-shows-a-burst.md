# A private copy showed the DM and start that its original withholds

- **Found by** a model tester who wrote none of the code (bug 385).
- **How it showed.** An array that was stored `like` a private result, or fetched from an extract, counted as a recording, whose description is public.
- **Cause.** Only results and extracts were hidden.
- **Fix.** A version may have a private start, which hides its description, and passes to its appends, amendments, joins, extracts and results. An ingest gets one if it is like a result or an extract, or may be: an exported private file, or a signal that has gone or is another cluster's. Any dedispersed recording has one, which covers the copies that are stored already.
- **Cost.** Outsiders can't find a re-ingested private export by its header. Earlier releases can't load the dump of such a version. A stored copy of an extract can't be recognised.
- **Test.** `TestAPrivateCopyOfAFindingShowsOutsidersNoStart`.
