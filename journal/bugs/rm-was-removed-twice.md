# An RM was removed twice

- **Found** by a model tester who wrote none of the code (bug 224).
- **How it showed.** `--rm X` on voltages made with `--rm X` left a linear pulse 3% linear.
- **Cause.** The job applied all of the RM, though the header had `RM_REMOVED`. The feeds' options were not recorded at all.
- **Fix.** Only the difference is removed, as for a DM. The feeds' options are recorded, skipped if repeated, and refused if they differ or come after a rotation of linear feeds.
- **Cost.** Definition 4. A program that gave increments must give totals. Older voltages have no record of their feeds' options.
- **Tests.** `TestPolarimetryIsNotUndoneTwice`.
- **What a tester found in the fix.** `--rm 0` was taken for no option, so it left the earlier RM removed. The request now has `zero_rm`, which the command, SQL and Python set (`test_rm_zero.py`). Making the field a pointer would have broken Go programs.
