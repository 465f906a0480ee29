# Over HTTP/1.0, a read that was cut short looked whole

**Fixed.** Found by an independent test of clients.

**How it showed.** A node was killed during `curl --http1.0`. It succeeded with 1,050 of 60,000 lines, and a `Weft-End` of 60,000.

**Cause.** Without chunks, only the connection's close marked the end.

**Fix.** Such an answer is gathered and sent with its length, or refused if it is long. Refusing them all would have stopped every program behind a proxy that speaks HTTP/1.0.

**Test.** `GoingOnTest.anAnswerOverHttp10HasALengthOrIsRefused` and the one after it.

**Cost.** A long read over HTTP/1.0 needs `count` or `bookmark=true`.
