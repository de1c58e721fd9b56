# A move by stream and one crash restarted a job from zero

Found by a model tester that had written none of the code.

**How it showed.** After its input was redistributed by stream, a job went from 40% to 4% when its driver crashed.

**Cause.** Tasks are cut along the input's pieces. A node that opened the input after the move saw other pieces, and refused the plan.

**Fix.** A plan records how many streams each piece had, compressed. A move lists a piece's parts where the whole was, so a node joins them again and cuts the same tasks. Keeping the old manifest instead would have kept the old files for as long as any job ran.

**Cost.** A new field of tens to hundreds of bytes in a running job's record. After such a move its tasks read from several nodes each. A job that an earlier release planned lacks the field, and starts afresh as before.

**Test.** `TestAJobKeepsItsPlanWhenItsInputIsSplitByStream`, in `job/service`, for three methods. It is the earlier test, which allowed a second run, made stricter.
