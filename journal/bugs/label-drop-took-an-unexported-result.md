# A label's drop took a result that its export had left out

- **Found by.** A model tester who wrote none of the code (bug 327).
- **How it showed.** The command of 0.4.0.dev0 exported one of a label's two results, and Python's `drop_label` deleted both.
- **Cause.** Nodes guessed each command's age from its headers, and made up for what it would get wrong, call by call. The guess covered the old command's own drop, but not its export followed by another client's drop.
- **Fix.** Clients name their release in `Chirpdb-Release`, and nodes refuse one before `api.OldestClient`. The four special cases are deleted. Backups that were disguised for old commands can still be restored.
- **Which release is the oldest.** It is 0.4.0. The command of 0.4.0.dev1 sends the same headers as that of dev0, and names itself in only two calls, so serving it means serving dev0. It also loses VDIF frames without a word, sends no checksums, and mixes exports, and no node can mend those.
- **Option.** Having Python ask outright for others' results, as the tester proposed, leaves the kind: dev0's export also leaves out a name's earlier results, which every client's drop takes.
- **An ingest that is under way** may still send its batches and close. Refusing those would end a live recording that had outlasted the upgrade's restart.
- **Earlier Python packages** are served. They send nothing that a plain program with `http.client` might not, and none of the special cases was for them. From 0.4.0 on they name their release.
- **The tester's script** can't pass, since it stops when the old export is refused. `TestARequestIsUnderstoodWholeOrRefused` shows the refusal.

## A second opinion

A model tester who wrote none of the fix agrees that the promise is kept as strictly. Against upgraded nodes, `export --label` from 0.4.0.dev0 and 0.4.0.dev1 exits with 1, names the remedy and writes no file.
Earlier commands have no such option. So no export can seem whole when it is not. The present command wrote both results, and Python's `drop_label` took just those two.
