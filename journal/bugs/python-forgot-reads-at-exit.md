# A Python program forgot what it had read before its workers ended

- **Found by.** A model tester of [the rule for untraced arrays](untraced-copies-were-public.md).
- **How it showed.** A worker that the program left Python to join stored private samples as public. So did an exit handler.
- **Cause.** An `atexit` handler cleared the notes. Whether it ran before `multiprocessing` joined the workers depended on the order of imports.
- **Fix.** `multiprocessing`'s own last finalizers remove the directory, and the process keeps the notes in memory.
- **Cost.** None.
- **Test.** `test_a_program_remembers_what_it_has_read_while_it_ends`.
