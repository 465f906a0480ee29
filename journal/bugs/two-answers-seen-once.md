# Two unexpected answers, each seen once

**Not reproduced.** [The record of clients under faults](../final-check-0.6.md#a-record-of-clients-under-faults) had them. Nothing was stored that should not have been.

- An HTTP publish to a primary that a promotion had superseded got no answer in 5 s. It should be refused at once.
- librdkafka got a fatal `INVALID_TXN_STATE` for an abort that it began as all nodes were killed.

Neither was traced, and neither has a test.
