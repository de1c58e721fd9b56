# An append lost the mark of a version that lacked copies

**Found by** a model tester that had written none of the code, while trying to break [the shared doubts](008-doubts-ended-by-a-timer.md).

**How it showed.** A recording that lacked copies was appended to, and its earlier version purged. Status was then clear, and `cluster remove` retired the node with the last copy.

**Cause.** The mark is on a version, and the files are shared with later ones. No append took it over, and a purge deleted it.

**Fix.** An append takes the mark as it begins, and a purge passes it to the later versions. Old names are kept while any version of the name is marked.

**Cost.** One more read of the catalog for each append and purge.

**Tests.** `TestAnAppendKeepsTheMarkOfTheVersionThatItContinues`.
