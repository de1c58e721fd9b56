# Late and repeated requests

**Problem.** A cut can hold a request at its node until its user has given it up, and done later work elsewhere. HTTP calls had a revision for that, but each had to remember to heed it. SQL had none.

**For SQL,** the node must find a revision from before its client went.

| Option | Why not |
|---|---|
| Refuse a statement whose first read was slow | It misses a statement that was held up on its way to the node, and refuses sound ones during an election. |
| Use the revision of the session's last reply | An idle session would be refused for changes that its own user had just made elsewhere, and statements that are sent together have no such reply. |
| Read the revision, and then see that the client is there | Taken. |

PostgreSQL's protocol has no ping. So the node repeats a `ParameterStatus`, which drivers take at any time, and waits until TCP has had it acknowledged. A machine whose program has closed the connection answers with a reset instead. The message goes twice, because the acknowledgement of a lone packet is put off for 40 ms.

A proxy that keeps the node's connection open after its own client has gone counts as that client. A session that is still open is still waiting, so its statement may take effect.

**Replies.** A commit that keeps a request's reply is conditional on there being none, so of all the tries only one makes the last change.

**The list.** `late_list_test.go` has every route that is no `GET`, and every place that makes a statement which writes. A test compares it with the source. Each is tried late and twice, and each statement also with its client gone, or else the list says why it can undo nothing. A late submission of a job is let through if no other try has been, since it only adds a version.
