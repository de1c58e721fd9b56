# What a result's record holds

Release 0.2.0 copied the request, as sent, into each result. That failed in two ways. The request named `bandpass` and not
`bandpass@1`, and left its defaults out, so sending it again gave another result. And 64 DMs with an 89 KB polyco made 5.7 MB of
records, so the job computed everything and then missed the catalog's 4 MiB for a transaction.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Point to the job's record | Jobs are forgotten after 30 days, and results are not. |
| Keep the polyco once, under its hash | The only option whose size never depends on the number of results. But it needs its own collection, and a version's record would no longer be whole by itself in a list, a backup or a restore. |
| Put it in each result's manifest | Lists and SQL read no manifest, and it is still one copy for each result. |
| **Give each result the request that makes it alone** | |

That request has one DM, and the polyco blocks that folded that result: most often one or two. In the test, each of 64 records is
under 1 KiB. A fold that really uses hundreds of blocks still repeats them, so submission adds up the records and refuses more
than 3 MiB, naming how many DMs fit. If users meet that limit, keep the polyco under its hash.

One DM is not quite enough to make the same result. With `--edges pad`, all DMs share the longest transform that any needs, and
the length changes the chirp's ringing. So the length became an option, and is recorded.

## The definition

The release's number can't tell `verify` what to compute, since most releases change no result. A definition is a number in the
request itself, so a recorded request that is sent again gets its own rules or a refusal, and never newer ones in silence. It is
fixed at submission: a job that was queued before an upgrade runs by the rules that it was checked against.

## Labels that were weighed

- **Real samples filtered without a DM** are complex at twice the channel's width. Storing only the real part is wrong for a
  response that isn't Hermitian. Moving the recorded band to the channel's edge can't describe several channels, which would overlap,
  and would mislabel a filterbank made from them. So the band stays the sky's, and `Meta.Mirrored` tells plots, exports and SQL
  where frequency 0 is. That mends stored results too.
- **The Doppler factor** enters once, not squared: both frequencies are shifted, but so is the clock that measures the delay.
  At DM 71, from 728 to 1400 MHz, with z = -0.713e-4, it is 29 µs.
- **Pulsar names** are compared as positions, precessed if need be. Comparing text would refuse B1937+21's polyco for J1939+2134.
