# Two rebuilt disks kept the critical alert firing

**Found by** two model testers that had written none of the code.

**How it showed.** With over 500 versions and a failed disk on each of two nodes, status exited with 1 long after both rebuilds.

**Cause.** Two nodes counted as out for ever, so every version was in doubt, and there were too many to look at.

**Fix.** A census follows each rebuild, and records the losses on which nothing depends any more. Nodes under maintenance count as one, since they share no file.

**Cost.** One census for each rebuild.

**Tests.** `TestDisksThatHaveBeenRebuiltAreNoDoubt`.

**What went wrong on the way.** At first each node believed the record only if it had itself seen the lost node down since the census. So one that had just been
rebooted raised the alarm again. The janitor now takes a node that returns out of the record.
