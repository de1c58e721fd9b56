# A member that could not die was not replaced

- **Found by.** A model tester who wrote none of the code, as a lead: in three runs of five, a member had not left its hung disk after 65 s. It suspected its fault tool.
- **Cause.** The node killed the member, but a thread of that was waiting in the kernel for a page, so the process lingered. A member counted as ended only once its pipes had closed. So no other was started until the disk answered, though status showed it as joining. 7ae9a93a has the same code.
- **Fix.** A member counts as ended a second after its kill. It runs no more of its code, and was told to give up its port first.
- **Cost.** None. If it could not even close its port, the next member fails and is tried again.
- **Test.** `TestAMemberThatCannotDieIsReplaced` holds the killed member's pipe open, and fails without the fix. The tester's script then moved the member, and moved it back.
