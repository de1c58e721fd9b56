# Status was clear while lost+found had one copy

**Found by** a model tester that had written none of the code.

**How it showed.** With a node's disk gone, status said "Every row has two copies". A second loss then took 4 of 16 recordings in `lost+found`.

**Cause.** Only removals asked about `lost+found`.

**Fix.** Status asks the same question of every node that is out, and has a line and a field for it.

**Cost.** One more call to each node, while some node is out. It says "may": a node that has no such file counts too, until its repair is due.

**Test.** `TestHealthIsNotClearWhileLostAndFoundLacksACopy`.
