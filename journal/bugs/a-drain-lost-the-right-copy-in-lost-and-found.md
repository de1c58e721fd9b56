# A drain lost the right copy of a file in lost+found

- **Found by** a model tester, in the fix of bug 392. With one wrong copy and one right, draining the right one's node left 7 of 11 recordings unable to come back.
- **Cause.** No checksum vouches for a file of lost+found, so the new home copied either file, and the right one was then handed over.
- **Fix.** The new home copies the file whose place it takes, so both survive until a manifest's checksum decides between them. Asking the manifests at each adoption was not taken, since many files are in none.
- **Test.** `TestADrainKeepsBothOfTwoCopiesThatDifferInLostAndFound`.
