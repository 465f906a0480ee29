# A reader was cut off for an answer that the node had agreed to send

**How it showed.** `CrowdedReadersTest.readersWhoseEntriesFillTheShareAreNotCutOff` failed when a request grew by one field. Four other seeds passed. A cut reader connects again, so it cost only time.

**Cause.** While the share for unsent frames is ample, a connection may promise 64 KiB of answers without a turn. If others spent the share during the read from disk, those answers counted as growth of a backlog that did not fit.
That may be 64 KiB too, so they left no room for anything else.

**Fix.** Promised bytes always fit. **Test.** The same, unchanged.
