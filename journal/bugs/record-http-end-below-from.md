# An HTTP read from the end said that it stopped before it began

**Fixed.** Found by an independent check of recorded requests.

**How it showed.** Under load, `Weft-End` was below `Weft-From` in over half of 300 reads.

**Cause.** The two came from separate questions for the log's end.

**Fix.** Both come from the reader.

**Test.** `GoingOnTest.aReadFromTheEndOfAGrowingLogStopsWhereItBegins`.
