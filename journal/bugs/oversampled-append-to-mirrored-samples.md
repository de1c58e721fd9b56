# Channels oversampled by 2 could be appended to filtered real samples

- **Found by.** A model tester, as a lead.
- **How it showed.** A tone at 1400.25 MHz in an array with `OS_FACTOR 2/1` was at 1399.75 MHz once it had been appended.
- **Cause.** The two have the same band, rate and coding, and only that key says where frequency 0 is. An append takes the signal's header, and the key was not compared.
- **Fix.** A node refuses an append whose `OS_FACTOR` changes `Meta.Mirrored`. Python sends the key with fetched samples.
- **What is left.** The reverse. Filtered real samples state no such key, and an append may lack one, so a node can't tell them from a plain array. That needs every client
  and file to state the absence, which was not tried. The README lists it.
- **Cost.** None.
- **Tests.** `test_oversampled_channels_do_not_follow_filtered_real_samples`, and the expected failure `test_filtered_real_samples_do_not_follow_oversampled_channels`.
