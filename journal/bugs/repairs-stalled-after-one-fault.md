# Repairs stalled after one restart, or one error of a disk

**Found by** [the whole simulation](the-whole-simulation-fails.md), in five cases. Its checks were right in all. Printing each share's place and last error every few seconds showed the causes.

## A disk that failed once went on failing

Seen in `maintain-in-rebuild`. After an error a segment is mounted again at the next tick, and a mount removes the drafts of earlier ones. A copy that was still under way then could not rename its draft.
That counted as a failure of the disk, so it was mounted again, which removed the drafts of the next copies. It went on for as long as the disk was sent copies that took more than a tick.

**Fix.** The loss of an earlier mount's draft or probe fails only that write (`segment.remountedOr`). See `TestACopyThatOutlastsAMountDoesNotFailTheNext`.

The case at `disk:create` showed this in each of its failures. The one at `disk:remove` did not fail again in 12 runs, so only its message, which was the same, ties it to this cause.

## One restart counted as two outages

Seen in `split` and `two-losses`. A witness learns of a restart from its pings and from the catalog. A process that waited for the catalog refused pings, and so was not silent, while its predecessor still had the node's place.
That looked like a return, and the new process's joining like a second outage within 10 s. So the node was flapping. Having been away for longer than `--repair-after`, it was also unfit for four times that long.

**Fix.** A reply to a ping names its process, and an outage lasts until the process that has the place answers. Each further process that begins meanwhile is another outage, or a node that kept dying at its start would never be flapping.
`TestOneRestartIsOneOutageInWhateverOrderItShows` has five orders of the news, of which four failed.

At first that rule also prolonged the wait for a node's first start, which is no outage. A node that was cut off before it had answered a ping then had that cut left uncounted.
The simulation's `flap` failed 8 of 72 runs for it, and none of 240 once the rule held only for outages.

A wrong guess was that third copies had taken the room that the split needed. They had, but give it back once the first part has moved.

## A flapping node could be chosen as a home

This made the false verdict stop repairs, and a true one would too. Such a node ranked last for a copy, but was not barred, while no move to it is carried out.

- A group chose it again rather than promote its further home, and so kept one copy.
- A group that lacked room was sent to it and back, about 900 commits in 55 s, each with a new epoch.

The remedy is to bar it as a home. That alone leaves three nodes with two copies where there were three, so it may still be a further home if no other can.

**Left.** If only one fit node has room, a group with one home lost and the other flapping gets no copy there until the flapping ends. `ReplaceSites` fills all the slots or none.
See `TestAGroupWithOneHomeLostAndOneFlappingIsCopiedToTheOnlyFitNode`. The bar is not the cause: without it the group is sent to both nodes, and that move is never carried out.
The bar does make `Resettle` refuse there, so a group that has lost both homes gets no new ones for its restored rows (`TestLostRowsCanBeRestoredOnOneFitNodeAndOneThatFlaps`).
