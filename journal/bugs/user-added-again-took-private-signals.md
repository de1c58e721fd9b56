# A newcomer took the signals of a removed namesake

- **Found by.** A model tester who wrote none of the code (bug 287).
- **How it showed.** Whoever was next given a removed user's name could read and publish her private recordings.
- **Cause.** Signals know an owner only by name.
- **Fix.** `user add` refuses a name that any signal's record has as its owner, unless `--same` says that it is that person.
- **Cost.** `user add` reads every access record. A user whom a restore left out is added with `--same`.
- **Test.** `private.txtar`.
