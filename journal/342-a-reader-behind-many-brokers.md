# 342. A reader that is behind many brokers

**Problem.** On 115 brokers, the readers of one client fell behind and never caught up, though its machine was 65% busy and its link had three times what they needed
([260](many-machines.md#4-m-messages-a-second)). Their lag grew by 0.13 to 0.27 s each second, so they read 62 to 74 MB/s of the 85 that they needed.

**Cause.** At the tail the bytes are pushed, and no round trip limits them. A reader that is behind fetches in windows of 8 MiB, and a loop takes no more once it has 8 MiB under way. A window counted in full until
its last fetch ended, and a client with four cores has one loop. So it read one or two windows in the time that the slowest of 115 loaded brokers took to answer, which is over 100 ms. Any client that stumbled once would have stayed behind.
This was worked out from the code and the lag's slope.

**Fix.** A window counts for what is still to come. The reader's buffer of 64 MiB is now the bound.

`ManyBrokersTest`, simulated, has one loop, 12 brokers, and one answer in 20 late by 80 ms. It read 181 MB/s before and reads 327.

A larger limit for each loop would do the same here, but 24 MiB in flight was [slower on one machine](reading-the-log.md), where nothing is late.

## That was not enough

On 96 brokers with that fix, a stall of 1.4 s put readers behind again, and this time most of them ([344](344-large-runs-again.md)). The worst lag grew by 0.33 s each second.

A broker holds fetches of old batches to a budget, whose floor was half of what it appends. That is 1.5 times the tail's rate if it takes a third of what it stores from publishers, since readers fetch from the broker that took a batch.
But publishers favour quick brokers. Seven of the 96 took over half, and one 83%. At its floor that one served 60% of what was published through it, and a reader needs every broker. That predicts a lag that grows by 0.4 s each second.
It may have been a cause on 115 brokers too.

The floor is now at least 1.5 times what the broker takes from publishers (215c746c). In `BackgroundBudgetTest`, with 80 MB/s taken of 100 stored, readers got 51 MB/s before and get over 100. An even cluster's floor is as it was.
**This has not been run on separate machines.**
