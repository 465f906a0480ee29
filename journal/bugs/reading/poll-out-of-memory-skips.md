# A poll that ran out of memory moved the reader past messages that it never returned

**Found by** an independent test that followed up suspected faults.

**How it showed.** 40,000 compressed messages of 10 KB filled a heap of 256 MiB in one poll. The listener's commit in `close()` then passed about 25,000 that nobody had got.

**Cause.** A poll was bounded by stored bytes, not by the copies that it made. The cursor also moved as each copy was made, so a throw dropped the list and kept the position.

**Fix.** A poll that returns a list counts the copies' bytes, and stops at 4 MiB. If anything is thrown, it goes back to the first message of the list. Messages count as handed out only once the list is complete.

**Test.** `PollCopiesTest`. Its case with a throw injects the error through a package-private method, so only the case of the bound could be run against the old code.

**Cost.** Polls of compressed messages return fewer at a time. After a throw the reader fetches its buffer again. Reasoned, not measured. It needs a new client.
