# 0.2.0's restore deleted all that was stored since the upgrade

**Found by** a model tester that had written none of the code.

**How it showed.** After an upgrade, 0.2.0's `catalog restore` of the old backup and its `cluster start` both succeeded. All 17 files of a newer recording were deleted.

**Cause.** Nothing on a node told 0.2.0 that a later release had run there. It takes files of format 2 for garbage.

**Fix, cost and tests.** Those of [the same cause](028-old-release-joined.md): 0.2.0 refuses the node's settings before it changes anything, and can't mount a segment.
The manual says to restore the old backup with the new release.
