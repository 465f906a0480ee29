# A reader fetched what stood in the queue of its pushes

**Fixed.** `StarvedClientTest` found it at d1c43501, when unrelated changes shifted its timing: 1.09 downloads for each byte, against a limit of 1.05.

**Cause.** When the link recovered, the client's backlog of uploads took most of it, and the pushes queued. The reader's wait ran out, so it fetched those batches too. [The rule that stops the pushes](late-pushes-fetched-too.md) counts only copies that have arrived, so it acted two seconds later. By then 3 MB had come twice, and about 7 MB more had been sent and were dropped with the connections.

**Fix.** The pushes stop as soon as a long wait, of 8 ticks or more, runs out although pushes of that segment came during it. A silent broker does not stop them, and nor does a short wait.

**What failed.** Waiting for as long as the pushes flow: three of four seeds downloaded 1.07 to 1.13 times.

**Test.** `PushedRecordsTest`, and `StarvedClientTest`, unchanged. Of its first 16 seeds, four downloaded 1.06 to 1.08 times. Now all download 1.02 to 1.04 times, and drain at 0.96 of the link or more.

**Cost.** A reader on a full link turns to fetching sooner, until it keeps up again.
