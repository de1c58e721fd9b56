# Nodes that were set up again in a cluster's first hour founded a second catalog

- **Found by** a model tester. SQL listed nothing, and a version's number was used again.
- **Cause.** For an hour after `cluster init`, any call from an administrator who knew no catalog was leave to found one. Every input then equals that of a true first start, so no guard could tell them apart ([before](copied-marks-founded-a-second-catalog.md)).
- **Fix.** On separate machines, only `catalog create` gives leave. The hour, the wait of the first calls, and the rule for replaced nodes are deleted. `cluster start` gives the order itself, as before.
  The command first asks every node, and is refused if one has a roster, has a log, or lacks its mark. Before, it asked only the first node that answered.
- **Cost.** Every script that sets up separate machines needs one more line. `cluster init` prints it, and the nodes' errors name it.
- **Not chosen.** Taking any command that has the cluster's own directory as the order. Scripts would keep working, but a monitor that runs `cluster status` from a copy of that directory would found a catalog unawares.
- **The bug's own script** starts its cluster with no such line, so it can't start as written. With `catalog create` run once after its `cluster init`, it reports the promise kept.
- **Tests.** `TestNoCallFoundsACatalogOnNodesThatAreSetUpAgain`, `TestNoCatalogIsCreatedIfAnyNodeHasHadOne`, `TestMarksAloneFoundNoCatalog`, and `founding.pml` with `NO_LEAVE`.

## Scripts that predate the fix

A script that runs `cluster init`, starts the nodes and waits for them now waits for ever. Most of the bugs' scripts do, and so do the crowd's and the large clusters' rigs. They were run unchanged, with this in place of the binary:

    #!/bin/bash
    [[ " $* " == *" cluster init "* ]] || exec "$REAL" "$@"
    "$REAL" "$@" || exit
    dir=$CHIRPDB_CLUSTER
    for a; do [[ $last == --dir || $last == --cluster ]] && dir=$a; last=$a; done
    (for _ in 1 2 3 4; do "$REAL" catalog create --dir "$dir" 2>&1 | grep -q 'no node of' || break; done) </dev/null >/dev/null 2>&1 &

We looked for a way to keep those scripts working, and found none. This bug's own script founds both catalogs by the same call.
