# Results whose sources were never recorded (open)

- **Found by.** These are two known issues: an untraced result does not follow its source once it is published, and a result may be locked by another signal's owner.
- **Cause.** Release 0.2.0 recorded only a result's direct inputs, and 0.3.0.dev0 did not record which copy of a recording was used. Once a step between has been deleted, and its job forgotten, nothing says more.
- **Why no fix is right for both.** Take two histories that differ only in which of two recordings that step read. They leave the same records, so any rule treats them alike.
  If the result follows a recording, that one's owner can wrongly lock it in one history. If it does not, it wrongly escapes a `set` in the other. So mending either issue widens the other.
- **Weighed, and not built.** Telling by the samples would need the lost step's options. Letting an owner name the source would be a new feature, and only as good as their memory.
- **What holds.** The upgrade makes such a result private and lists it, so only its owner or an administrator can publish it.
- **Tests.** `TestAResultThatCouldNotBeTracedFollowsItsSourceOnceItIsPublished`, and those of `mistaken_test.go`, are expected to fail.
