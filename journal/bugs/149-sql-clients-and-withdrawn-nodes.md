# SQL clients and withdrawn nodes

Model testers that had written none of the code found the first two. The third was a known issue.

## asyncpg with an old ca.pem gave its password away

- **Cause.** With an old file a driver can't know of a withdrawal, and asyncpg answers a request for the password in clear. It has no channel binding, and no option that limits the ways of logging in.
- **Fix.** The SQL port accepts the user's certificate, checked against the account's serial number as on the other port. `cluster url` names that, and no password.
  It also leaves out any node that the client has learnt to be withdrawn since its directory was written.
- **The port verifies the certificate at the login, and not in the handshake.** libpq sends whatever is in `~/.postgresql` once it is asked, and that would have broken logins by password.
- **libpq refuses a key that others can read**, and JDBC 42.5 reads only DER. Each gets a private copy when it needs one. `user renew` rewrites the copies in its own directory.
- **Cost.** The string can't require channel binding, which needs a password. So with an old file and an old string, libpq now believes a withdrawn certificate even if its holder has no copy of the catalog. It still gives it no credential.
- **What no server can mend.** `--with-password` must still give the password, and asyncpg with that string and an old file still sends it. The tester's script asks for that very string, and so still fails.
  With the option left out, and the password read from `client.json`, it fails on 0.3.0 and passes now.
- **Not chosen.** An option in that string that only asyncpg rejects: it would break every such program, with a message about something else. Dropping the password from it: drivers that show no certificate need one.
  Adding the certificate to it: the server chooses the method, and asyncpg reads the password from every place that other drivers do. Failing the handshake first: with an old file the driver's inputs are all as they were
  when it was right to connect. `sslnegotiation=direct`, or a second file of revocations, would pass the script only because its stub knows neither.
- **Tests.** `TestAsyncpgKeepsItsPasswordFromAWithdrawnNode`, `TestEveryDriverLogsInByCertificate`.

## JDBC believed a withdrawn node, even with the new ca.pem

- **Cause.** Java takes only the name and the key of a trusted authority, and ignores its name constraints. Any form of our authority therefore vouches for every certificate that it has signed.
- **Fix.** Once anything is withdrawn, Java gets no authority, but the good nodes' own certificates. They are in a PKCS #7 block at the top of the file.
  Java's `generateCertificates` returns such a block's certificates and reads no further (seen with Java 17). OpenSSL and Go pass over it.
  The cluster's directory now keeps the certificate of every node that it sees up, and not only of replaced ones.
- **Not chosen.** A second file for Java: strings that name `ca.pem` would stay exposed. An intermediate authority with the constraints: a withdrawn node need not send it.
  The nodes' certificates alone, for everyone: OpenSSL accepts no chain without a root.
- **Cost.** About 800 bytes for each node. JDBC refuses a node that was added after the file was handed out.
- **Test.** `TestJDBCRefusesAWithdrawnNode`.

## pgx believed a replaced machine, by an old copy of the cluster's directory

- **Cause.** The copy could not tell whether the new machine shared the old one's name, as it does if 0.3.0.dev0 or 0.2.0 made it. In doubt it left the name good.
- **Fix.** In doubt the name is excluded for Go.
- **Cost.** Go's clients pass over a node that those releases replaced, if their file came from a copy that has never seen it up.
- **Test.** `TestAnOldCopyOfTheDirectoryExcludesAReplacedNodeThatIsDown`.

## Why what remains can't be fixed

This is bug 149: asyncpg, with a string that has the password and a `ca.pem` from before the withdrawal.

Take the moment before the withdrawal. The string and the file must then let asyncpg log in to that machine. A withdrawal changes neither of them, nor the machine's key and address, and no sound node takes part in the connection.
So asyncpg sees the same bytes afterwards, and does the same. It sends the password if it is asked in clear, and the installed asyncpg still has no `require_auth` or channel binding.

Two ways round that were weighed, and neither keeps the promise:

- **Make the password worthless, by changing every user's at a withdrawal.** The machine still gets it and the statements, and every program with a password would stop whenever a dead node was replaced.
- **Short-lived certificates for nodes.** That leaves the time until the expiry, and puts the authority's key on the nodes.

The default string has no password. `TestAsyncpgKeepsAPasswordInItsStringFromAWithdrawnNode` stays as an expected failure.

A second model checked the argument, and it holds while the user's files stay as they are. It weighed two more ways, and built neither:

- **A decoy password where asyncpg looks first, and a certificate beside it.** The string with a password is for machines that have no key, so asyncpg could not log in there.
- **Have the command rewrite `ca.pem` when it learns of a withdrawal.** It lacks the authority's key and the sound nodes' certificates, which JDBC needs. The cluster would have to hand out the file, which is a new protocol, and helps nobody who runs only SQL.

The script was also run with each of these added to the old string, on asyncpg 0.31.0: `require_auth=scram-sha-256`, `channel_binding=require`, `target_session_attrs`, `gsslib`, `ssl_min_protocol_version`, and the user's certificate.
The stub got the password every time. asyncpg takes the first two for settings of the server.
