# A mixed load that seemed never to end

On 16 one-core machines, `bench mixed` had not ended 75 s after a phase of 200 s with a kill, a pause and a partition. Every job had ended, and the nodes were nearly idle. The first guess was a stuck call.

The logs, which stop at 52 s, show a backlog instead. The phase starts 8 ingests of 8 MiB a second, whether or not the earlier ones have ended: about 1,600. Each ends with a purge. There were about 2 of those a second
while jobs ran, from before the first fault, and 9 a second afterwards, up to the logs' last second: some 730 in all. Two nodes still had 800 and 1,080 connections, against the others' 330.
What held the ingests to that rate was not found. The nodes used 7 to 13% of a core by then, so it was probably the network.

At most 10 s' worth of each kind of call may now be unanswered. The rest are skipped, and the phase says how many. Waiting for room would have hidden the overload.
The logs can't show that no call was stuck behind the backlog too. So the same faults were put on 16 nodes in namespaces, with this limit. At 1,000 Mbit/s the run ended 2 s after its phase and skipped nothing.
At 150 it ended after 10 s, and skipped 416 calls.
