# Warm pages

**Problem.** On 75 virtual machines a node's first job took 7.1 s against 5.2 to 5.9. Its tasks computed for 486 core-seconds against about 300, and a split for 55 ms against 17.
The pool already used huge pages. The time is the host's, in backing memory that the guest has not touched, or has given back: about 2 core-seconds a GB on one machine.
Pages were given back after two to four idle minutes, so at one job every four minutes about half of all jobs would be first jobs.

| Option | Verdict |
|---|---|
| Hold less | A node holds 0.7 to 1.2 GB, of which a sweep's series and the running tasks' are most. Splitting less far ahead would leave it idle until the edge is done. |
| Fault pages in when a job is submitted | The same two cores pay. |
| Keep pages under `MADV_FREE` | Bytes that were never written could change under a seal, and the pages count as resident anyway. |
| **Fault them in beforehand, and keep them** | Kept. |

A node takes the least of half its jobs' budget, 768 MiB a core, and four times what it stores, and nothing below 128 MiB stored. It stops while it works for a job:
the first version went on, and that job's tasks were preempted for 42% of the time against the usual 20%. A node that shares its machine takes the pages only when it starts
or its rows change, so an idle local cluster still shrinks. Its job after four idle minutes is as slow as before.

**Cost.** An idle node with its own machine stays at up to half of its budget, where it fell to about 55 MiB. Short folds straight after a fresh local cluster's ingest
took 20.1 ns a sample (17.8-21.5) against 18.8 (16.8-21.4) with no warming, in nine each. Pausing for 5 s once a job is seen
([diff](not-taken/warming-pauses-after-a-job.diff)) gave 20.0 against 19.0, and was left out.

**Gain.** On a quiet machine whose pages had all been touched there is none to have: first jobs took 1.10 to 1.17 times later ones, and version 0.3.0's 1.01 to 1.12.

**What is left** of a first job on 75 machines is 0.3 s before its first task, and 0.2 s more in the edge task's fetch. Both are probably first handshakes with 74 nodes.

## The swing on one machine

Version 0.3.0's jobs on tmpfs swing by nearly twice. Eight jobs of 2^28 on six cores of a busy machine took 1.8 to 3.1 s. User time stayed within 6.4 to 8.2 s and idle time within
1.6 to 2.1, while the kernel's went from 2.6 to 9.5, in step with the job's. Earlier profiles put such time in zeroing the result's new pages, which is slow where the host has taken
them back. Those are the file system's pages, so this change does not help them, and a real disk has none.
