# Clients went on refusing a node that a restore put back

- **Found by.** A model tester that had written none of the code, as a lead from reading.
- **How it showed.** A client that had learnt of a node's removal refused it for good, though a restore had put it back or given its number again. Other nodes still served that client.
- **Cause.** Clients keep what they learn in the user's directory, and that list only grew.
- **Fix.** A node's list has the incarnation of the last restore. When two nodes agree on a later one than a client knows, it forgets the removals that their list lacks.
- **Not chosen.** Following any list that two nodes agree on. Two that had missed a removal would then undo it.
- **Cost.** One more key at `/v1/withdrawn`, in a cluster that has been restored. Earlier clients take it for a node that they never meet.
- **Limit.** A removal that is written in `client.json` and `ca.pem` stands until those are handed out again.
- **Tests.** `TestAClientAcceptsARemovedNodeThatARestorePutBack`, `test_only_a_later_restore_undoes_a_removal_that_was_learnt`.
