# A timed-out wait cut a Python member's callback short, and the group passed a loss untold

**Fixed.** Found by an independent test of the clients for Python and Node.js.

**Cause.** The member took a notice off its queue, and awaited the callback in the caller's task, which `asyncio.wait_for` cancels.

**Fix.** Every callback runs in a `Step`, as a reader's does, and the next wait takes it up. The notice stays until the callback has returned, so no message and no commit passes it.

**Test.** `test_a_cancelled_wait_lets_a_callback_finish`.

**Cost.** A task for each notice. After a callback has raised, each later wait raises that again, where the member used to go on without the notice.
