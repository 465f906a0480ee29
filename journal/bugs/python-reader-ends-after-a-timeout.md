# A Python reader ended without an error once a wait for it had timed out

**Found by** an independent test, before the release.

**How it showed.** After `asyncio.wait_for(anext(reader), 1)` had timed out, the next `async for` ended at once, as if the log had no more. A member that was polled with short timeouts never joined again after a break.

**Cause.** A reader was an asynchronous generator, which a cancellation finishes. A member made its pause and its join inside the cancelled call, so each call began them afresh.

**Fix.** Receiving and joining are tasks of their own (`Step`), and the next wait takes them up. A reader that has failed also raises that again, where it used to seem finished.

**Test.** `test_a_wait_for_a_message_may_be_cancelled`.

**Cost.** One task for each piece of a stream, and one more call for each message.
