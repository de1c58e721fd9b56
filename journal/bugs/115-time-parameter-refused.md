# A time, an interval, a list or a range could not be an option's parameter

- **Found by.** A model tester that had written none of the code. Two testers found parts of it.
- **How it showed.** `from = $1` refused a time, `duration = $1` an interval, and `dm = $1` a range, or pgx's list. pgx's `time.Duration` was taken as so many
  seconds as it has nanoseconds, so 2 ms gave the whole signal with no error.
- **Cause.** Each option had one type. A parameter was parsed as that, and pgx converts a value to the type that it is told before it sends it. Times were passed on in a form that `from` does not read.
- **Fix.** Such a parameter is described with no type, so pgx sends the text of its own, and the option reads that text. Options in seconds take intervals.
  asyncpg can send nothing without a type, so it is told the usual one, and a cast (`$1::text`) asks for another. It is known by how it spells its encoding; if that changes, its errors will be explicit.
- **What remains.** None of asyncpg's types takes both a float and a string, so its range needs the cast. The tester's script has none, and still fails for that one of its four statements. In [an independent check](../changed-tests.md) it passed with the cast.
- **The fault is the driver's.** asyncpg 0.31.0 encodes a value by the type that it was told, before the server has seen it. A mock server described `$1` as each of asyncpg's 100 built-in types in turn.
  12 took `1.5` and 35 took `"1:2:1"`. Only `void` took both, and it sends no value. By the driver's source, a domain gets its base type's encoder, and an enum or an unknown type that of text.
  One encoder would serve, since it sends `str(value)`: the text form of `numeric`. But the driver always prefers the binary form, and only the program can choose otherwise.
- **Cost.** None.
- **Test.** `TestSQL/options`, `TestSQL/asyncpg`. `TestSQL/range_by_asyncpg` is expected to fail: asyncpg refuses the value itself, before it sends anything, and `text` would have it refuse a plain number.
