# An upgrade left a result outside the embargo of its response

- **Found by** a model tester who wrote none of the code (bug 384).
- **How it showed.** An outsider exported a result after the observation behind its response had been made private. Either 0.4.0.dev1 had done the first upgrade, or the response and the step after it had one name.
- **Cause.** The mended rule ran only in the old migration. It also counted deleted sources by name, so two versions of one name were one.
- **Fix.** A deleted input with earlier versions of unknown origin counts as one more source, in upgrades and loads. The migration `hidden-responses` applies the rule again to every result whose owner has not set it, and to all that has been made from those. An earlier dump of such a result loads as withheld too, and a dump by 0.4.0.dev0 or dev1 is judged at its load.
- **Cost.** The second judgement has less evidence than the first, so it may withhold a result whose chain of 0.2.0 has been deleted since. Each is listed in the events, and its owner can publish it.
- **Test.** `old_response_known_test.go` in `internal/storage/store`. Its first test was expected to fail, and now asserts the promise.
- **Also weighed.** Binding the later results by their source's new embargo would have locked their owners out, so each gets its own.
