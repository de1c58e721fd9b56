# A par file with a byte-order mark was refused

- **Found by.** A model tester that had written none of the code.
- **How it showed.** "The predictor is for NOT".
- **Cause.** ChirpDB's parser passed over the mark, but tempo2 got it, and so did not know the first parameter.
- **Fix.** Go and Python leave it out of the file that they give tempo2.
- **Cost.** None.
- **Test.** `TestAByteOrderMarkChangesNoPredictor` and `test_a_byte_order_mark_changes_no_predictor`, both with tempo2.
