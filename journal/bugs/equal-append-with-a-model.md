# An equal append with `like=` still returned and stored nothing

**Found by** a model tester that had written none of the code, in trying to break [the fix of equal appends](086-equal-append-was-dropped.md).

**How it showed.** Three appends of one `Signal` returned, and one was stored.

**Cause.** A signal with no start reports the epoch. Its description carried that into the request, where Python took it for a start that the caller had given, and the node for none.

**Fix.** Python takes the epoch for no start, as the node does. Leaving it out of the description was passed over: it is in the fingerprint, so interrupted ingests would not resume.

**Cost.** None. **Test.** `test_an_equal_append_is_refused_though_its_model_has_no_start`.
