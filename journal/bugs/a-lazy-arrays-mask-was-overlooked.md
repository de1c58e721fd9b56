# The values under a lazy array's mask were stored as samples

- **Found by.** A model tester who wrote none of the code.
- **Cause.** The mask was looked for before the array was made, and making it stripped the mask. A list of masked rows did the same.
- **Fix.** The array is made with its mask, and then looked at.
- **Test.** `test_a_mask_is_not_overlooked_in_a_lazy_array_or_a_list`.
