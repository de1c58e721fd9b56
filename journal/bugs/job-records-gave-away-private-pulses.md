# Jobs' records gave away private pulses

- **How it showed.** After a member drew or cut out a pulse of a private table, any user could read its time, DM and width in `chirpdb jobs --json`.
- **Cause.** Those are a job's options, and jobs' records are public.
- **Fix.** A job that selects a time of a private signal is marked when it is submitted. Other users then get it without its options, lengths or error. `plot` purges its filterbank, which would show the same in the trash.
- **Not taken.** Hiding all jobs on private signals, which users' programs may list.
- **Left.** A stored cut-out's header is public, and so is that of `plot`'s filterbank until it is drawn. All empty tables of one size have one checksum. A project's other members don't see the options either.
