# Results whose sources were never recorded (partly open)

- **Found by.** These are two known issues: an untraced result does not follow its source once it is published, and a result may be locked by another signal's owner.
- **Cause.** Release 0.2.0 recorded only a result's direct inputs, and 0.3.0.dev0 did not record which copy of a recording was used. Once a step between has been deleted, and its job forgotten, nothing says more.
- **Why no fix is right for both.** Take two histories that differ only in which of two recordings that step read. They leave the same records, so any rule treats them alike.
  If the result follows a recording, that one's owner can wrongly lock it in one history. If it does not, it wrongly escapes a `set` in the other. So mending either issue widens the other.
- **Weighed, and not built.** Telling by the samples would need the lost step's options. Letting an owner name the source would be a new feature, and only as good as their memory.
- **What holds.** The upgrade makes such a result private and lists it, so only its owner or an administrator can publish it.

## The leak is fixed

The argument above holds, but it took the two mistakes for equally bad. A leak can't be undone, and a lock can, if the result's owner keeps the key.

- **Fix.** The migration `suspects` marks the record that withholds each untraced result, and every signal that may be an unrecorded source. A reader is then also held to the terms that any suspect has been given since the result was published.
  Those never keep out the result's owner, who can publish it again. The order is that of the log of changes, so no clock matters, and a `set` made on 0.4.0.dev0 counts too. A gift is not a publication.
- **Not chosen.** Listing the suspects in each result: 10,000 profiles of 10,000 deleted recordings would need 10^8 IDs, and any user could lock them all for good. Rewriting the results at each `set`: that is not one transaction.
- **Narrowing that failed.** 0.2.0 checked only a response's length and counts of channels, against a step that has gone. So band, time and header rule nothing out. Only signals made later, and detected results, are left out.
- **Cost.** Making any older signal of 0.2.0 private hides every published untraced result from outsiders, until its owner publishes it again. Five tests had asserted that such a signal has no effect, in the very fixture in which another
  wanted it to. They now assert that it has none once the owner has published again, and that a likely source still binds then.
- **Tests.** `TestAResultThatCouldNotBeTracedFollowsItsSourceOnceItIsPublished`, and the two after it.

## Two ways past that fix

A model tester found both, on real processes.

- **By a name.** A suspect was passed over if the version listed any ID of its name, since the upgrade tells apart the signals that had a name in turn. A result of the untraced one could list a new signal of that name, and so stay public.
  The migration now records those names with the untraced ID, so every version that lists it is bound alike. Dropping the exception was tried first, and broke three tests that rightly want it. Test: `TestAResultOfAnUntracedOneHeedsASuspectWhoseNameItListsToo`.
- **By a deleted version.** A signal whose kept versions were all detected was no suspect, though a deleted one may have been a spectrum. Now each of its numbers must be accounted for.
  Test: `TestASignalOfDetectedResultsIsASuspectOnlyIfOneOfItsVersionsHasGone`.

## What is left of the lock

[Two of its three cases](older-copies-results-are-bound-too-much.md) are fixed. In the third, a result of 0.2.0 came from a deleted `x@1`, and `x@3` is a result. The keys are the same whether the two were one signal or not.
If they were, the manual promises that an embargo on `x` keeps out even the result's owner. No rule can keep that promise and spare the other history, so it stays private. One case of `TestAResultOfFormat1DoesNotFollowALaterSignalOfItsInputsName` is expected to fail.

Both histories were then run on 0.2.0 itself: make `x@2` and drop `x@1`, or drop `x` and make `x@2`. The two backups have the same keys and the same revision.
Of the 242 fields of their names, versions and jobs, only random IDs, times, timings and the manifests' files differ.
