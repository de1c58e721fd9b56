# Stripes without parity got an all-clear while they waited for a new seal

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** With too little room to seal them afresh, status said that every row had two copies, and `cluster maintain` called a row's only holder safe to stop.
- **Cause.** Both go by the mark of hurt. The janitor deleted that once every listed file was there, and a partial stripe does not list those that it lacks.
- **Fix.** Finding a partial holding marks its versions, and the marks stay until they are sealed afresh. The collector keeps the parity of every listed piece.
- **Tried or left.** Keeping the mark while a survey found a member missing failed in 6 of 10 runs. A repair made the parity again from the labels, and the collector then deleted it again.
- **Test.** `TestPartialStripesStayAtRiskWhileTheyCannotBeSealedAfresh`.
