# Paused nodes joined a second catalog

**Found by** a model tester, in two forms that [the first fix](wiped-founders-replaced-the-catalog.md) left. Four nodes of six were set up afresh while two were paused: those woke, served the empty catalog, and collected their own samples.
And the three first nodes of a grown cluster founded again, since their settings list no later node to ask.

**Cause.** A node compared foundings when it joined, and never again. Its client then dialled the same addresses, behind which were other members with the same certificates.

| Option | Verdict |
|---|---|
| Check again at each new lease | Not built. Reads need no lease, and a collector acts on reads. |
| Name the founding in TLS's protocol list | Not built. A connection can be older than the knowledge. |
| **Name it in every call, and have the callee refuse** | Chosen. One rule, `trust.Origin.Serves`, covers members, calls between nodes, and users' clients, which keep it in a file. |
| **Take the mark out of the cluster's directory once the catalog has answered** | Chosen too. It prevents the founding, but not from an image of a machine. |
| Let the first catalog recover beside the second | Built, and taken out. Both would take writes, and `TestNoLogYieldsToAnotherFounding` rightly wants the logs untouched until someone chooses. |

A member reads its origin from its own database, and not from its node's copy of the roster, which is empty during a first start. The plan was to delete the three checks of rosters in `recovery`.
They stay, since greetings must pass between the two catalogs for a node to say what is wrong.

**Also found, by reading.** Members compared tallies by address and incarnation, and each founding counts incarnations from 1. So the second catalog's members could have outvoted a survivor of the first as rotten. They now ask by member.

**Cost.** A header in each call. A member that is still copying refuses calls that it used to hold. Whoever empties every machine on purpose must run `cluster init` again.

**Not covered.** SQL clients, and a user's directory that is new or read-only, take whichever catalog answers. So does a node that has lost every copy of the roster.

**Tests.** `TestNeitherAPausedNodeNorAUserTakesASecondCatalogForTheFirst`, `TestTheFirstNodesOfAGrownClusterFoundNoSecondCatalog`, and one in Python's `test_connection.py`.
