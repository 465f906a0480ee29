# A held `InitProducerId` fenced the producer that its repeat had opened

**Fixed.** Found by seeds 4 and 10 of the product simulation. No release has it.

**How it showed.** The simulation waited in vain "until Kafka's transaction has its outcome", as its fenced producer asked for a new epoch for ever.
Seed 10 seemed to fail by chance. But its failing run was on a commit from before the simulated listener saw closes, and the passing one was after it. On the earlier commit two runs log the same 5,000 lines, with that loop.

**Cause.** An opening replaced any epoch while its connection was open, and the network can hold the close as well.

| Option | Why not, or why |
| --- | --- |
| Let the simulated close follow the request | It hides a close that is held for longer |
| Refuse every first opening of a used id, on paper | Every restart would wait for a backoff, and a client that repeats on a new connection would never get in |
| **Replace only an epoch that is older than the connection's last answer** | The request was sent after that answer, and its repeat later still |

**Fix.** The shard says how old the epoch is at least. A connection with no answer yet counts from when it was accepted, and must still be open. The simulated listener again never sees a close.

**Test.** `LateTransactionRequestsTest.aLateOpeningDoesNotFenceTheProducerThatItsRepeatOpened`, and the product simulation.

**Cost.** Of two producers that start together, the second is refused once. So is one that connected before its shard's takeover.
