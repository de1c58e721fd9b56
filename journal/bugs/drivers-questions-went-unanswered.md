# JDBC could not read an interval or ask for a primary, and a newer protocol was refused

- **Found by.** A model tester, with the public drivers.
- **Cause.** Each time, a driver asked something that PostgreSQL answers and we did not. JDBC knows most types by number, but looks `interval` up in `pg_type`, along `current_schemas`.
  It and pgx choose a host by `transaction_read_only`. pgproto3 refuses every version but 3.0 and 3.2, so our negotiation never saw another.
- **Fix.** `pg_type` has the namespace, input function and array types that those lookups read, and `current_schemas` can be searched, measured and indexed.
  `transaction_read_only` follows the transaction, and `SET TRANSACTION` and `pg_is_in_recovery()` work. Any 3.x is told 3.0, and another major version gets `0A000`.
- **Also found,** by reading the driver's other statements: `setTransactionIsolation` was a syntax error, and an interval could not be a parameter, since JDBC begins one with `0 years 0 mons`.
- **Not chosen.** Matching the driver's queries by their text, which differs between its releases. Arrays as values, which would touch every operator for the sake of one function.
- **Left.** A session that is read-only as a whole (`readOnlyMode=always`) is refused, as `default_transaction_read_only = on` is. JDBC's `DatabaseMetaData` reads more of the catalog than there is.
- **Tests.** `TestWhatDriversAskOnConnecting`, and `TestSQL/JDBC`, whose program prints the same against PostgreSQL 15.
