# Testing the late fixes

A model tester that wrote none of them tried the fix of bug 338, the embargo behind a response, and the fixes that earlier testers had made themselves.

## Found

| What went wrong | Outcome |
|---|---|
| JDBC could not pass a `String[]` to `= ANY(?)`, since it declares that as `varchar[]`. | Fixed. It is read as `text[]`. |
| A scan that lay 96% in a `DMX` range of 0 got the value of the next range. With 0.02 there, its phase was out by 0.011 of a turn. | Fixed. A range of 0 counts like any other. |
| A cluster that 0.4.0.dev0 or dev1 upgraded keeps public a result whose response can't be traced. | A known issue. Its test takes the withholding out of the records by hand, and checks the remedy. |
| The search for deleted responses withholds some results that had none. | A known issue. See below. |
| The manual did not say which damage to VDIF can't be seen. | It does. |

## Results that are withheld needlessly

The programs of 0.2.0 and 0.3.0 made seven chains, whose jobs were all kept. Each last result was dumped, parts of the chains were deleted, and the dumps were loaded after the upgrade. f4416be1 leaves all of them public.

| Deleted | Stored | Loaded |
|---|---|---|
| The input; the recording; a filter's result, with its response kept; a whole chain of 0.3.0 | public | public |
| The input, and a step of 0.2.0 before it | public | **private** |
| The input, and its response of 0.2.0, whose observation is kept | public | **private** |
| The input, a step of 0.2.0, and the recording | **private** | **private** |

A load does not consult the jobs. The upgrade does, but counts a deleted recording and the deleted step that was made from it as two unknowns.
Counting them as one looks simple, but the same count is all that withholds a result whose recording, response and response's source have gone. It errs towards privacy, so it was left.

- **Wrong guess.** The last row seemed to come by chance. A dropped version's record stays for some seconds, and an upgrade within those still traces it.
- **Wrong guess.** That `set NAME --project none` publishes such a load. It takes the ID of the embargo.

## Held

- **Hosts.** All six values of `target_session_attrs` through psql 15 and psycopg with libpq 18, and JDBC's `targetServerType` with several hosts, choose as they would among primaries.
- **Protocol.** A client that asks for 3.2 gets 3.0 and can cancel. One that insists is refused by libpq.
- **Types.** Intervals that are negative, mixed, of 1 µs or of 400 days keep their lengths through JDBC, prepared or not. Months are refused.
- **Read-only transactions** refused each change, and no `RESET` or second `BEGIN` lifted that.
- **Ephemerides.** Four other layouts of `DMX` ranges, and proper motions in the other frame at three positions, turned independently, gave the right phases.
- **VDIF.** 300 files with a hole that ends inside a later frame, or with bytes lost inside one frame, gave just the expected gaps, from files and pipes.
- **Salvage, taking up a manifest and the protocol's number** were only read. A lost file gives the decoding no page before its end.

Still refused with an error: JDBC's `readOnlyMode=always`, and with `preferQueryMode=simple` its lists, floats and times with no zone.
