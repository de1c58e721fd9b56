# `cluster remove` retired a node that had missed the upgrade

**Found by** a model tester that had written none of the code.

**How it showed.** The removal rightly waited for a node that was down with last copies. Once the node was started, it was retired at once, with nothing copied.

**Cause.** A node that answered was believed when it had no file in any group. These had only their names from before the conversion.

**Fix.** Such a node is also asked, under every name, for whatever the hurt versions lack. The rescue of a group and `accept-loss` look under first names too.

**Cost.** Each look of a removal surveys the hurt versions.

**Tests.** `TestANodeThatMissedTheUpgradeHandsOverItsRowsBeforeItIsRemoved`.
