# Private data

Lineages have since given way to [access records](access-records.md). The log of changes and its cache remain.

## The problem

An observatory keeps a recording private for 12 to 18 months, and a dedispersed copy gives it away just as well. So a result must
obey its inputs, and go on obeying when an input is made private by hindsight, has its date moved, or is deleted. Most data will be public,
and a read of that must not get slower.

## What an embargo belongs to

Not a version: an append shares the samples of the version before it, and results of a dropped version must follow the later ones.
Not a name: after a drop another user may take it, and must not be able to publish the old results. So it belongs to a lineage, which begins when
a free name is taken, and is carried by appends, `accept-loss`, and copies from the trash or `lost+found`. Disks fill sooner than embargoes end, so it also survives a trip to tape.
Anyone can write a dump, so that holds only if the catalog shows that the name last had this lineage and this owner.

A result lists every lineage behind it, flat. Pointers to parents would keep records small, but the middle of a chain is often dropped, and
its record would have to be kept and counted. The price is a limit of 1,000 lineages, which a chain that reuses one name does not approach.

## How a change reaches results

Only the last was built. The others were rejected by reasoning.

| Option | Why not, or why |
|---|---|
| Rewrite every result | It needs an index of descendants, written by every job. It is not one transaction, and a job that commits meanwhile escapes. |
| Look up the lineages at each read | A further call to the catalog for every public result, since any input may have been made private. |
| The same, cached until any change | Each node still pays on its first read of a signal, and a job usually lands on a node that has not seen its input. |
| **Records repeat the embargoes of their time, and nodes hold a log of the changes** | The call that reads a record also reads the log's length, so there is no further call, and no lease to wait out. |

The log has one entry for each lineage that `set` has changed. A private ingest adds none. Between a record's embargo and the log's, the later
change wins. That also serves `lost+found`, since a manifest's top page repeats the record: a private recording that the catalog has lost
comes back private, with no code of its own. A `set` that the restore lost is gone, so the restore [closes the cluster](reading-cluster.md).

`BenchmarkEmbargoes` opens a version and checks the caller, with the catalog in the same process. The machine was busy, so allocations say more than
times. Each figure is the range of two runs.

| Reader | Empty log | 100,000 entries |
|---|---|---|
| Anyone, of a public signal | 1.1 to 1.7 ms, 700 allocations | 1.9 to 2.3 ms, 723 |
| The owner of a private one | 1.6 to 1.8 ms, 702 | 1.5 to 1.8 ms, 724 |
| A member, whose project is read | 2.4 to 3.1 ms, 1,008 | 2.8 to 3.3 ms, 1,032 |
| The first after a node starts, with the start | 7 to 8 ms | 0.93 to 0.98 s |

Membership is read afresh each time, so taking a member out needs no wait.

## The date

`Clock.Now` follows the later of two clocks when it has never had a third, which errs towards keeping things but here would publish them.
So a date counts only once `Clock.Bounds` says that two clocks have passed it. The node remembers that time, and data whose embargo has ended
is then read with no call. A node that can reach no other refuses.

## Choices that the manual states

- A result's own maker loses it with their membership. Otherwise a member could keep any recording by running `fft` on it.
- Descriptions stay public, as observatories' archives list proprietary observations.
- An owner may give a signal away, though not ingest as another: the gift is in `events`, and needs room in the quota.

## Not covered

A result of 0.2.0 named only its inputs. Its conversion follows those back as far as their records still exist, so a chain whose middle had been dropped by then is cut there.
The log's entries are never deleted, since nothing counts the results that follow them.
