# Status gave readable rows a negative margin

- **Found by.** A model tester, as a lead.
- **How it showed.** Status printed a margin of -3 for stripes that lacked parity, though every row could be read.
- **Cause.** Each home of a stripe's rows counted its bytes under the group's margin, which is how many files the group has beyond *k*. A piece needs no other file to be read.
- **Fix.** A home's own rows count under 0 at least. Those of a home that is out count only while they can be decoded, as the figure is of what is within reach.
- **Cost.** None.
- **Test.** `TestRowsThatCanBeReadHaveNoNegativeMargin`.
