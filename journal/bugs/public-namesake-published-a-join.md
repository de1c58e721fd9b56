# A public namesake published a loaded join

- **Found by** a model tester who wrote none of the code.
- **How it showed.** A join with a private member in the trash came back public, if a public signal of that name had the same samples.
- **Cause.** The load took the namesake for the member, and the join inherited only its terms.
- **Fix.** If the dump of the join or of a member has an embargo that outlasts those here, the join is made private to its owner.
- **Cost.** So is one whose members have been published since the dump. The command says so.
- **Test.** `refill.txtar`.
