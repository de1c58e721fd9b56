# A host name with a final dot broke psql and asyncpg

- **Found by.** A model tester that had written none of the code.
- **Cause.** A host went into certificates and connection strings as it was typed. Those drivers send it as TLS's server name, in which Go's server allows no final dot.
- **Fix.** `init`, `add` and `replace` give a host one spelling: lower case, ASCII, no final dot, and an IP address in its usual form. They refuse what resolvers read differently, such as `10.1` or `192.000.002.001`,
  and what names no one machine, such as `0.0.0.0` or an address with a zone.
- **Found on the way, by reading.** asyncpg can't parse an IPv6 address in the string's query, where libpq allows no brackets. The first node is then also put before the path, which asyncpg prefers and the others override.
  JDBC 42.5 failed to match one against a certificate, so its string checks only the authority. psql, psycopg, asyncpg and pgx were run against `::1` and `DB_1`.
- **A node that already has the dot** has it in its certificate too. Its strings turn the server name off, which was seen to serve psql and psycopg. asyncpg has no such option, and needs the node replaced with `--host`.
- **Test.** `TestAHostHasOneSpellingInItsAddressAndItsCertificate`.
