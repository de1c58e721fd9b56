# Who is let in

## The problem

Sixty people share the cluster, no port may answer without credentials, and removing a user has to end their access on
every node. A certificate alone can't do the last: TLS checks it once, at the handshake, and clients keep connections
open for minutes. A list of revoked names fails in another way, since adding the name again would revive the old
certificate.

## What was chosen

A certificate says who its holder was. The catalog says whether it still counts: each account holds the serial number of
its one valid certificate, and every request is checked against that. The SQL password is 128 random bits made with the
certificate, and the catalog keeps only its SCRAM verifier.

There are two authorities, one for nodes and one for users, so the catalog's port is closed to users by TLS alone. Their
keys stay in the cluster's directory and are on no node, which is why `user add` needs that directory and `user remove`
does not.

## How fresh the check must be

Two ways were measured with `BenchmarkClient/call`, the cheapest call of the API, on four local nodes with their data on
tmpfs. The machine was shared, with a load of about 40 on 32 cores. Each way ran twice, alternately, three times a run.

| The account is read | Time for a call |
|---|---|
| from the catalog for every request (`trustFor = 0`) | 1.37 to 2.06 ms |
| at most once a second on each node | 0.28 to 0.34 ms |

Reading every time also sends a linearizable read to the catalog's leader for each ingest batch and each poll of a job.

A plain cache would let a removed user in for up to a second after `user remove` returned. So the cache is treated as a
lease. A node believes an account for one second counted from before it asked, and `Remove` waits one second after its
commit. The rare operation pays, and the answer is as strict as with no cache. It needs clocks that run at about the
same rate, not ones that agree.

Following the accounts with a watch was not built. A node that is cut off hears of no change, and would go on serving a
removed user for as long as the cut lasted.

## What came with it

A request under way is checked again every half second. A new request's check fails within 2.5 s on a node that has lost
touch with the catalog, whose own calls try for 8 s, so it is also what sends that node's clients elsewhere. At first that
limit applied to running requests too, and a long election could cancel them. They, and SQL statements, which have no
other node to go to, now wait as long as the catalog's own calls. The price is that a request already running on a cut-off
node fails later. Raising the one limit for both was rejected, since every new request would have paid it.

Two things must work when the catalog is down, and so can't wait for this check. `cluster status` has the authority's
key, and asks each node under a node's certificate made on the spot. `/metrics` accepts a credential that was good when
the node last checked it.

## Late requests and decoys

An `add user` that was delayed or repeated could arrive after the user's removal, and found the name free. A removal now
leaves the account's serial number in the catalog for good, and an add is conditional on its absence.

The salts that SQL logins gave for unknown users differed between nodes. They were also raw bytes where real ones are
base32 text, so one login was enough to tell. They now come from a secret in the catalog, in the real alphabet.

## Clients and withdrawn nodes

A mock with a replaced node's certificate, at its old address, was believed by clients with an older directory, and psql
gave it the password in clear when asked. Our URLs now require channel binding. For Go and Python we weighed:

| Option | Why not, or why |
|---|---|
| Every reply carries the list | A command that makes one call, to the withdrawn node, never hears it. |
| The authority signs the list | It stops forged lists, but not a withheld one, so a second node must be asked anyway. |
| Merge whatever any node says | The withdrawn node could have all the others refused. |
| **Ask two nodes, and more if they fail, differ or are late; take the first list on which two agree** | One node can neither hide nor forge. It costs one parallel round of handshakes on the first call, and a round trip each minute. |

Only the last was built, and its cost was not measured. An agreed list is kept in the user's directory, for a day when only
the withdrawn node answers. With the mock in place, none of 40 fresh Python clients with the older directory believed it,
and none of 20 psql logins sent it the password. Kept connections are checked too, at each write in Go and each request in
Python: closing idle ones would miss a connection that is still being made.

Channel binding does not stop a withdrawn node that has a copy of the catalog, whose verifiers let it pass for a server.

## A wrong turn

The API first read a space in `?name=` as `+`, so that an unescaped `B1937+21` typed into curl would work. The script
that tries odd names showed the cost: `info 'a b'` looked up `a+b`, so `drop 'a b'` would have dropped it. A space is now
refused, and `+` must be escaped.

## Not done

The authorities can't be rotated. Nodes' certificates could not be withdrawn at first: see [assumptions.md](assumptions.md).
