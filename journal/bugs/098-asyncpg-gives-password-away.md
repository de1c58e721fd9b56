# asyncpg gave its password to the holder of a withdrawn certificate

- **Found by.** A model tester that had written none of the code.
- **How it showed.** A stub with a replaced node's certificate, at its old address, asked for the password in clear and got it.
- **Cause.** SQL clients believed every certificate that the authority had signed. Only channel binding protected them, which asyncpg ignores.
- **Fix.** Users' `ca.pem` is issued again, with the same key, whenever the cluster's directory is saved. Its name constraints exclude the subjects of withdrawn certificates, and OpenSSL
  obeys those even in a root. Connection strings from before name that file, so they are protected too.
- **Rejected.** A revocation list needs serial numbers that were never recorded, an authority that may sign lists, and a new connection string.
- **Cost.** Users need the new `ca.pem` after each `cluster remove` or `replace`. It grows by one subject for each removed node or withdrawn generation. Nodes do no more work, and no protocol changes.
- **What remains.** A copy of the user's directory knows only the withdrawals from before it was made. Go ignores constraints on subjects, so pgx needed [more](sql-clients-believe-a-withdrawn-node.md).
- **Test.** `TestSQLClientsRefuseWithdrawnNodes`.
