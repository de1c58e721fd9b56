# A private scan's spool was stored more openly

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** It took the project of a later signal of its name, or was public though `set` had made its scan private.
- **Cause.** Its access was looked up by name, or else taken from its first options.
- **Fix.** The record has the signal's ID and one of its versions. The spool takes that signal's present access, from the trash if need be, and is otherwise its owner's only.
- **Cost.** One more call when a version is opened.
- **Tests.** `TestASpoolThatIsGivenAsAFile`.
