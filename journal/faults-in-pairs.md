# Faults in pairs

## The problem

The storage packages were written afresh ([a year of storage](a-year-of-storage.md)), and they delete files. Their tests cut the power at every
step, but mostly with one fault at a time. So they were read as [the old ones had been](close-reading.md): by one who had not written them, and had to show each flaw by a failing test.

## What was found

The reading found no wrong answer, and no fault in the three invariants of collection or in the hand-over of a group. All but the last two flaws need two faults, and most have one root.
**A node knows only of the files that it has**, and the code took its silence to mean that nothing was missing.

| Flaw | Now |
|---|---|
| The scrubber listed a file that a crash had left empty, a repair replaced it, and the scrubber then "mended" the good file to length 0 | An empty file is only reported. Any other wrong size fails a checksum first |
| A draining node that was down counted as drained though it had the last copies, since the other home had lost them and so reported nothing | The hurt versions are surveyed, or all of them if a node has lately started |
| With one home down and the other on an old disk, `cluster status` showed nothing at risk for up to a week | An audit that ends while a node is out is recorded, and calls for a census if that node is lost |
| A home with no room for what it lacked, such as a smaller replacement, left the group with one copy for ever | The group leaves it. Until then the audit does not end |
| Two disks that turned read-only listed no files, so nobody copied what could still be read | The janitor gives the group new homes, and fills them |
| Files that could not be labelled when a partner started, as a page was out of reach, waited for the hourly comparison | They are compared when they are labelled |
| One lost page kept a job's other results unlabelled, and so out of all repair | The walk goes on past it. Nothing unlabelled is deleted meanwhile |
| `accept-loss` made gaps of rows whose former home was only restarting | It is refused |
| After a restore with loss, a version whose groups had moved in the lost history could not be brought back | One file of each group is looked for on every segment |
| A disk that was away during the conversion from format 1 had only the old names, which nothing read and a week later were deleted | A repair also tries a link's first name |
| A rebuild copied each hard link as a file. A converted signal of *n* appends has about *n*/2 links to each | A node links to a file that it has just copied |
| `check` passed a version whose manifest was only in the node's memory | It surveys the pages |
| A full catalog was taken for full disks, and so evicted the trash | It is told apart |
| A repeated `undrop --into` was refused | It gets the first answer |

The tests are in `internal/storage/store/stranded_test.go`, and the first is beside the scrubber. Two of them at first passed without their fixes.
One's check read the missing files, which had them reported and mended. The other left its nodes draining, so the groups were moved again.

## Three choices

None of the rejected options was built.

**When to take a census.** Counting every start as a lost disk is simplest, but then each cold start walks all versions. Keeping an audit open until
every node is back would leave a cluster with one dead node auditing for ever. So a start counts only beside a node that is lost, or a disk that is failed or empty.

**Links.** Converting each append as a child of the version before would also spare the scrubber its repeated reads. But versions of format 1 can place the same rows
differently, and `accept-loss` makes links too. A node instead remembers the last 65,536 files that it copied. After a restart it may copy one again, which costs only room.

**A lost manifest.** Only the page says which files are a version's pieces, so it can't be written again. Putting new files under the old number needs a
second kind of open ingest, and a close whose repeat finds no version. A new version with a required checksum needs one field. Its price is
that results still name the old number as their input.

## Left

By reasoning.

- Converting a version of format 1 writes a manifest, so it needs two nodes with room. Until then the version can be listed and dropped, but not read.
- A group with both homes unfit moves only when there are sites for both.
- The census passes over the trash, so a recording there that has lost both homes is not reported.
- The scrubber reads a file once for each of its links, and a segment's size counts each.
