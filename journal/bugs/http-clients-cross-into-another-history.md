# Python's and Node's members, and publishers without a name, went on in another history

**Found by** an independent test, before the release.

**How it showed.** If its addresses came to lead to a promoted or restored cluster, a publisher without a name stored its next batch after acknowledged ones that had been lost. A member joined again with no error.

**Cause.** Only readers and named publishers sent the parameter `history`.

**Fix.** Each sends the history of its first answer, and fails as `other_history`.

**Test.** "Publishers and members keep to their history", in both clients' tests.

**Cost.** None.
