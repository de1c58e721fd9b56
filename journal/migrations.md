# One table of migrations, behind a gate

## The problem

0.3.0 converted a version of format 1 when it was first read, through two hooks in `version.Store`, while the janitor did the rest. So every other
part could meet an old record. Status, the census, drains, maintenance, rebalancing, splits, listing and `set` each had a check.
0.4.0 changes the catalog three more times, which would have multiplied them.

## The design

`upgrade/table.go` lists named migrations, as Pebble lists its format versions. One node runs those that the catalog lacks. Until they are done, no node runs a
job, a repair or the collector, or serves users. Each migration's record is written before it starts, and its revision is the condition of the migration's commits,
so a node that takes over fences off one that stalled. Nothing else is saved: a step starts again from its beginning, and skips what is done.

Restores are settled after the migrations, since that saves records again, and would drop their old fields.

### Versions that can't be converted

Conversion needs the old manifest and room for a page, and the gate may wait for neither.

| Option | Why not |
|---|---|
| Keep the gate shut | Two dead nodes would stop all users. |
| Move the record aside | The name would seem to have an older latest version, or none. |
| Give it a record of format 2 whose top page is missing | It needs no special case, but its rows are in no group, so a drain would give them up, and `accept-loss` would call them lost. |
| **Leave the record, and list it in `table/unconverted/`** | Chosen. `Load` refuses it, and `store/upgrade.go` adds the list to the three all-clears. |

Only the last was built.

At first one node that was down still held up each version with a copy on it, as in 0.3.0. With rows spread over all nodes, the gate then opened on a cluster
where nothing could be read. Now it waits five ticks, links the copies within reach, and marks the version as hurt. The node links its own when it returns.

### Shutting out earlier builds

Later builds compare names. The three released ones can't, so each place has something that they fail on.

| Place | Released builds | Later builds |
|---|---|---|
| A running cluster | another protocol | the protocol has a digest of the names |
| `node.json`, and so any restore | format 3 | it lists the names |
| A backup | format 2 | its keys have the names |
| A segment | the marker is renamed | the marker counts the names |
| The catalog | the roster's record is a list | its keys have the names |

All five were tried with the binaries of 993240f, 73ec1df and c9599387, and all but the segment with this build against one with an extra name. (0.2.0 never gets as far as a segment.)

Wrong guesses:

- A second marker, as kept out 0.2.0, does not keep out 0.3.0, which looks no further once it finds its own. So its own has to go.
- I took `node.json` to be enough for the catalog, with a wait until half of the seats had marked theirs. But with the old settings put back, as in any attempt to roll
  back, 73ec1df and 0.3.0 served from the migrated catalog. The roster's record replaced that wait. They now wait for a catalog for ever, and don't say why.
- The first marker, `segment-0-format-3`, has a hyphen after 16 characters, so scripts took it for a stored file.
- Calls first waited 5 s at the gate. SQL drivers gave up sooner, and showed a timeout in place of the reason. It is now 1 s.
- `cluster status` lists the jobs first, so it was itself refused until that call was let through.

## Times

`bench/year upgrade`, on three nodes that shared four cores of a busy machine. Each is one run.

| Catalog | Migrations | The migrating node's memory |
|---|---|---|
| 0.3.0, a million versions of 100,000 signals, on a memory file system | 60 s: 34 for holdings, 26 for access records | 775 MiB |
| The same, if every record must be rewritten, with tests running beside it | 298 s; the database grows from 2.0 to 4.2 GiB | 936 MiB |
| 0.2.0, 5,100 small versions, on a disk | 15 s, of which 13 write pages | 110 MiB |

0.3.0's filler gives all its versions one lineage, which makes them look like old copies: that is the second row. For the first it was changed to give each name its own.
Starting that catalog takes about 65 s with or without an upgrade. After the second row's upgrade, the next start outlasted the three minutes that `cluster start` waits.

Completing 0.2.0's results took 14.0 s, though its commits were batched, because each result was read again, and its input several times. A cache of inputs, and using the record in hand, made that 0.6 s.

## What it costs

Users wait for the whole upgrade, and nothing is repaired meanwhile. Pages are still written a version at a time, with two commits each, since each needs its own owner and
synced files. At 400 a second, a million versions of 0.2.0 would take 40 minutes.

The inference of access records holds a summary of every version, since a result may name any other. A bound would need an index on disk, for code that runs once, so it is a known issue.
The catalog's quota can't stop a migration, since it refuses only commits that begin new work. Rewritten records count twice until their old revisions are compacted.

## Found afterwards

- **Nodes no longer heard of full disks.** The first call of `WatchDisks` started the follower of the disks' notices with its own context, and during an upgrade that ends as the gate opens.
  The collector and the repairer started theirs in the same way. A shared follower now lasts as long as the catalog's client.
- **`cluster start` gave up on a large catalog.** A founder gets 60 s, and each next one twice as long. On five busy cores a million versions needed 81 s, so the start took 150.
  The time in which a member loads the catalog no longer counts towards the three minutes. The first try is still wasted.

## What an upgrade takes

By `go run ./bench/year bin/chirpdb DIR upgrade`, on four shared cores, a million versions of 0.3.0 take a minute, and 800 MiB on one node. Those of 0.2.0 go at about 350 a second.

**Versions stored by 0.2.0** get new manifests, and their files new names by hard links. That copies no sample, and needs no room but a full disk's reserve.
Lost rows and a node that is down don't hold it up. A version whose manifest, or both copies of some rows, are out of reach is converted later, and can't be read
until then. `cluster status` gives the reason, and no node can be removed meanwhile. A recording's versions are then made to share their files, which `events` shows as moves.

The old names stay for a week, so that 0.2.0's backup can be restored, and for as long as the version lacks copies. Until then `cluster status` counts those files twice.
Drains and rebuilds copy only the new names, so that restore finds the files of removed nodes in `lost+found`.
