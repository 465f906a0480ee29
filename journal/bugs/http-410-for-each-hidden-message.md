# An HTTP reader of two topics got a 410 for every hidden message

**Fixed.** Found by an independent test of HTTP and conditions.

**How it showed.** Following `position` through 5,000 expired messages took a request for each.

**Cause.** The error named the next position, at which a new reader met the next hidden message.

**Fix.** The server reads on to the next kept message, and names that. The error's `from` passes all that is hidden.

**Test.** `GoingOnTest.oneAnswerLeadsPastARunOfHiddenMessages`.
