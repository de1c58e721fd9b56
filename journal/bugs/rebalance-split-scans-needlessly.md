# A rebalance split scans while other rows could move

Found when a change to pages made `TestARebalanceKeepsAScanTogetherWhileOtherRowsCanMove` fail in 10 runs of 30. It had passed by the luck of its layout.

**How it showed.** Five of six scans went from one segment to three, beside a recording whose rows could have moved in their place.

**Cause.** A scan with scattered mirrors lies in several groups. Moves of single pieces spared its first copies, but moves of whole groups, which come first, knew nothing of it.

**Fix.** A rebalance finds those groups in the manifests, and moves their first copies only if the nodes are still uneven after all else.

**Cost.** Each round reads the manifests of the `scan` and `stream` versions, and more rows move as single pieces. The scans of an ingest that is still open are not spared.

**Test.** `TestARebalanceMovesNoWholeGroupThatWouldSplitAScan` in `storage/store`.
