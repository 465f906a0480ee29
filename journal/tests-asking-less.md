# Some tests were changed or left out after they failed

**Found by** a reading of the journal and the history.

**How it showed.** A test that no subscriber moves when all relays are a little starved failed, and was left out ([293](reading-the-log.md#293-a-lost-wake-up-and-a-starved-repair)). Others were made to ask less:

| Test or rule | What was changed |
| --- | --- |
| `ScaleTest` | Its bound is for 5 s of three seeds, and was for one second of one |
| `LaneSteeringTest` | Its bounds on a lane's delay |
| `LossRecoveryTest.whatIsStillInAJournalIsNotGivenUp` | It searches for a seed that stages its case. Every seed tried must keep the data |
| `FeedTest`, `aNewBrokerIsUsedAtOnce` | They are held to relays, and to a client of 0.1 |
| The audit's `group-skip` and `outcome-order` | They were relaxed after reports that were judged false |
| The audit's `admin trim` | It is repeated when it is refused as still being read |

[The manual](../docs/testing.md#where-a-test-asks-for-less-than-the-aim) lists four more that ask less than their aim.

**Cause.** A subscriber leaves a server that alone seems slow. When all stop often and out of step, one of them now and then does seem so. This is inferred.

**Open.** The test that was left out is back, written anew since its source was not kept. Nobody moves when the servers stop together or briefly. When they stop often and out of step, up to half of the runs have needless moves, which cost time and no message. No fix was tried, and the tests and rules in the table were not restored.

**Test.** `BusyServersTest.noSubscriberMovesWhenTheServersStopOftenAndOutOfStep`, expected to fail, beside the cases that pass.
