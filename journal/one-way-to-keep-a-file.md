# One way to keep a file

## The problem

Five mechanisms kept two copies: group repair, and one each for lost+found, notes, loads and checkpoints. The other four each had to learn of
drains, rot, empty disks and the all-clear, and did so one bug at a time: a review, by a model, put 39 of 398 bugs there. Stripes would have had to be taught to all five.

## The design

Every kept file is listed by a holding, so the collector labels it and group repair looks after it.

| What | Holding |
|---|---|
| A load | An open one with no name, which becomes the version's. Its pieces use an ingest's tail and fold. |
| Checkpoints | One for the job, which lists everything, and an empty one for each result, whose label its rows carry. |
| Notes | The ingest's. Each has a key, committed with its batch. |
| Lost+found | One for up to 4,096 files of one writer, with links under a fresh owner. |

A nameless holding has a reference that no signal can have, and loads in the shape of a version. So the marks of damage, the census, status,
maintenance and removal needed no second path.

## Options

Only the chosen ones were built. The others were dropped on the reasoning given.

| Question | Option | Why, or why not |
|---|---|---|
| What to adopt | A holding for each unknown top page or note | Files that no page lists would need a repairer of their own again. The tries at an open ingest can't be told until every node has answered. |
| | **Every sound file, as plain bytes** | Adoption needs no meaning. The readers find a file by the name that it was written under, which every link keeps. |
| Until adoption | Leave files under their own names | An unlabelled file of a dead owner is garbage, so the collector would need an exception that outlasts restores. |
| | **Rename them to one reserved owner** | The name is the state, as the directory was, but the index, the scrubber and the counts need no second place. |
| A found append's base | Refer to the base's holding | It may be freed before any node has reported the append. |
| | **Link its files too** | Nothing is collected after a restore until that is done. |
| Checkpointed rows | A tree in each result's holding | A search of 1,000 DMs would rewrite 1,000 trees in one commit at every checkpoint. |
| | The job's label, changed at the commit | Until a node had changed it, status would miss the file. |
| | **One tree, and each result's label from the start** | No label ever changes. |
| A saved piece with a copy on a dead node, at the commit | Keep the sound copy, and add one | The kept file's label would name the wrong group. |
| | **Write both anew** | It costs a second write, for about 2/N of the rows, only after a loss. |
| A newer backup needs files that were set aside | Link them back while sorting | The reserved name does not say whose links they were. |
| | **Let the census and the janitor mend the version** | That path was needed anyway, for backups from before a conversion. |

A batch took two commits, of which the first only tested the conditions, so that a refused batch leaves no files. A read tests them as well: neither
could stop a rival that came between the test and the write.

## What was not obvious

- A second copy that adoption makes must keep the file's first name. A move gives its copies new names, and after a second restore only one node would have had the name that the pages list.
- All links of a file have one reserved name, so setting a rotten one aside could replace a sound one. The one that is there is read first.
- The first draft linked a base's files only while the append's top page was unclaimed. A rereading showed that with two nodes late, the page would be adopted before its base could be read, and the base then collected.
  Linking now goes through all of lost+found, once at most one node is out.
- Notes went to random segments. Once they counted, an ingest that was placed by hand depended on other nodes than it was given, and five tests of single groups said so. They now lie with its first rows.
- Marking every open holding as damaged, in the migration, kept a converted ingest's old names. Only those with notes are marked.
- An adoption that was cut short left links to notes, which the collector took for a forgotten ingest's and set aside again, so files came back after a purge. Six of about 1,700 simulated cases showed it.
- A model tester restored a backup from before a purge. Its holdings had no files, stayed marked as hurt, and with over 500 of them refused their own purge.
  A holding of lost+found that is beyond mending is now dissolved: what is left of it is set aside and adopted again. Its record stays, so that a disk which returns does the same.
  The first try asked only the present homes, and so let a dead node be removed with the last sound copy. Two older tests caught that.
- The same tester found that on full disks a purge left the files that had no room to be adopted, which then filled the room that it made. It now deletes those first.

## Costs and limits

- Each unknown file is read once, for its size and sum. Damage is then found at once, and not when a node has died.
- After a restore of a newer backup, the rows that an earlier restore set aside are unavailable until they have been linked back. They could be read at once before.
- An ingest takes one more commit to begin, and its close sends the nodes a notice.
- A file that lost+found shares with a listed version counts twice in a segment's bytes, as any link does.
- A catalog that is silently rolled back to the middle of a load or a long job frees that work's labelled files, as it would for any work that was given up. A restore sets them aside first.
- Two nodes that were removed since the backup still can't be told from two that died with the only copies of something.
