# asyncpg needs a cast for a range of DMs (open)

- **Found by.** A model tester.
- **How it shows.** `dm = $1` with `'0:1000:1'` raises `DataError` in the driver, before anything is sent. `dm = $1::text` works.
- **Cause.** asyncpg asks the server for a parameter's type before it sees the value, and then encodes by that type alone.
- **Tried.** A mock server gave the parameter each of 103 types in turn: all that asyncpg 0.31.0 has built in, no type, and three arrays. 11 took `71.02`, 34 took the range, and only `void` took both, and it sends neither.
  `unknown` takes only text, and `numeric` only numbers. Domains and enumerations use those same encoders.
- **Not chosen.** `text` would refuse `dm = $1` with a number, which is the usual case and is documented. PostgreSQL likewise gives each parameter one type, and its users write a cast for any other.
- **Test.** `asyncpgRange`, in `TestSQL`, is expected to fail.
