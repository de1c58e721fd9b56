# Walks of the catalog read long records by the thousand

- **Found by.** A model tester who wrote none of the code. Bug 432, in which such a walk never ended on a slow link and nothing was sealed, has the same cause.
- **How it showed.** With 620 results whose records had 344 kB, the janitor took 3.5 GiB on a budget of 256 MiB. An idle admitter read 88 MB every minute.
- **Cause.** A page of a listing was bounded by its count. A long reply was then taken for a late one, and asked of member after member.
- **Fix.** The member ends every page at 1 MiB, so no caller has to know that its records may be long. That replaces `ListOptions.Large`, which guessed each page's size from the last, and the second call of a descending listing. The walk for references reads only keys, and the admitter looks at one ended job before it reads more.
- **Cost.** A listing of over 1 MiB takes more calls.
- **Test.** `TestNoPageOfAListingHasMuchMoreThanItsBytesWhateverItsRecords`.
