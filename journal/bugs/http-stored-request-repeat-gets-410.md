# The repeat of a stored conditional POST got 410, where 504 is promised

**Fixed.** Found by an independent test of the HTTP API.

**How it showed.** The message expired, and the nodes restarted. The repeat was told that it was lost.

**Cause.** An earlier attempt was considered only after a conflict, and not for a condition that is too old.

**Fix.** With an `Idempotency-Key`, such a request looks for its message among those kept, and otherwise gets 504.

**Test.** `HttpRepeatsTest.anAttemptThatMayBeAmongWhatIsGoneIsNotCalledLost`.

**Cost.** A first attempt with a key and too old a condition gets 504 too, since nothing tells it from a repeat.
