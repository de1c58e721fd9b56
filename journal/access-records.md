# One permanent access record for each signal

## The problem

A signal's identity was a string made from its name, and nothing of it outlived its versions for certain. Its owner was in the name's head, the
head's last four owners, each version, each result's copy of its embargo, and the log of changes. `set` worked the truth out afresh, sometimes by
reading every record. That took 1,995 lines, had bred 25 bugs, and left three known leaks.

## The design

A signal gets an ID and a record of its owner, project and date, which is never deleted. Whether a caller may `set` it, and whether a dump is that
same signal, are each one lookup. Whether they may read a version is one pure function, `Reader.MayRead`.

**The ID** is the first version and 64 random bits, such as `raw@1:9f3ca01b22c4d5e6`. Bare digits would be shorter. But with the version in front, a refusal can name the
source without a lookup, and `set raw@1` goes on working for a deleted signal, as a listing of one prefix.

**Reads fetch no record.**

| Option | Why not, or why |
|---|---|
| Fetch the records at each read | A second call for every result. |
| Every node holds every record | Records are permanent, so they outnumber the million live versions. That is hundreds of megabytes for each of 1,000 nodes to load, and every job adds one. |
| **Versions repeat the terms, and nodes hold a log of the records that have changed** | It is what [was there](private-data.md). A record is either as it was created or in the log, so the log now always wins, and no times are compared. |

**A copy has an ID of its own.** Giving it its original's would be simpler, but when one is given away, the results that each has by then must part too. So the two name a third
record, their family's, and whichever of a signal's own record and that one changed last gives its terms. A `set` on any number of copies is one write. The same rule lets a
copy from `lost+found` be private beside a public original until the next `set`, with no flag.

A copy's record is committed just before the copy, in a transaction of its own. When the two were one, a copy lost to every `set` in the cluster, and sets had to give way to it. The price
is a record that nothing lists if the copy then fails.

**A dump proves nothing.** Its IDs can bind the loaded version, and never give a hold on another. One whose ID a restore has lost used to be refused; it now loads as a private signal of its own. A top page is
written only by the cluster's nodes, so bringing a version back from `lost+found` does create the lost record.

## The migration

The first plan gave every old signal a random ID, which rewrites every version: over a gigabyte through Raft for a year, and as much again of the catalog's quota until it is compacted.
Instead a lineage such as `raw@1` stays as its own ID. No new signal can get one of that form. Only the odd lineages, those of format 1 and of 0.3.0.dev0's copies, are mapped, by a hash. So the map
that old dumps and top pages need is a pure function, and a cluster that began with 0.3.0 has almost no version rewritten.

The old inference runs once, in memory. Its answers are saved before anything that they came from is changed, so another node can finish the work. Then each version's embargoes under
the old rule are compared with those under the new. One that would be lost is kept under an ID of its own, and any difference becomes an event. So the list does not rest on our having foreseen every case.

`BenchmarkAccessRecords` upgrades 200,000 versions of 0.3.0, with the catalog in the same process, on five cores of a busy machine. It took 8.9 to 10.5 s, of which a third was decoding JSON.
Decoding several pages at once gave 5.8 to 6.3 s. Before that change, a million versions on a cluster of real processes took 261 s, in one run on the same busy machine, and the migrating node reached 580 MiB.

### Where it can't tell

Release 0.2.0 recorded only a result's own inputs. If one was deleted and no kept job made it, it was either a recording or a result of something unknown. Nothing tells which, so the result
becomes private. This catches the ordinary profile of a deleted recording too, which is the price of ending that leak. An append that continues the deleted version is proof enough, and spares it.

Our first try put that embargo in the result's own record. The stored cluster of 0.2.0 showed four of its five such results readable by no user at all: each had others among its candidate sources,
and so took on their owners' embargoes. The embargo now has its own ID, which only that result lists, in the result's family so that `set NAME` lifts it.
A gift takes it along, or the receiver could neither read the result nor lift it. A date alone is not passed on from a public signal to its family, since that published the result.

## Python

The client kept a note of every private signal that a program had read, and still missed files. Now the node decides. Whether a user "can read private data" would take a search of all signals, and would
miss one who has just left a project with the samples in memory. So a key is written, once and for good, when a user joins a project or comes to own one of its signals.

An append is refused if the samples could reach anyone outside their project. At first that meant every append but to an owner's own signal, which broke the plainest program:
a member of one project who ingests to it and then appends. So the key names the project, and that case is let through.
That still refused any signal with a date, which is the manual's own example. So each date that a project's signals have had also gets a lasting key. An append is now compared with
the latest in each of the user's projects, and a project whose embargoes have all ended counts for nothing. A member of two projects with running embargoes must still name one.

## What it costs

- The source grew by about 400 lines, where a saving of 550 had been guessed. The migration has 1,000 lines, since it must keep the old inference, and adds the doubts and the comparison. The code that serves requests shrank by about 600.
- About 100 bytes of the catalog for each signal, for ever, beside its name's head.
- A deleted append's number no longer finds its signal. The refusal lists the name's IDs.
- A result of 0.3.0.dev0's copies, or of a name that 0.2.0 used twice, is still bound by every candidate. Another owner can therefore lock it, though no longer publish it.
