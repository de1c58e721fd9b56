# `--if-stale` called a result current that was about to expire, or had no rows

- **Found by** a model tester who wrote none of the code (bug 372).
- **How it showed.** A lasting request was told that a quick look was current, and that was then deleted. A result whose copies were both gone stayed current for ever.
- **Cause.** Only the record's provenance was compared.
- **Fix.** A result is current only if its pages and rows are within reach. It then gets the later of its own expiry and the one that was asked for. A job under way stands in only if it keeps its result as long.
- **Cost.** One survey by name for each current result. A line with `--keep` rewrites each record at each run, and its results last while it runs. A result that is out of reach only because two nodes are down is made again.
- **Test.** `TestACurrentResultLastsAsLongAsWasAskedAndCanBeRead`, `TestAResultThatGoesWhileItIsFoundCurrentIsMadeAgain`.
- **Also weighed.** Calling a result stale if it expires sooner than was asked. An hourly line with `--keep 7d` would then fold everything every hour. Rereading each result was rejected for its cost, so two rotten copies count only once a read, a check or the scrubber has met them.
