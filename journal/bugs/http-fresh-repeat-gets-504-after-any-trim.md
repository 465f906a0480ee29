# Once other keys had been trimmed, the repeat of a conditional POST got 504 although its message was there

**Fixed.** Found by an independent test of the HTTP API.

**How it showed.** A new key was created with `if_unchanged_since=0` after a trim. Every repeat got 504.

**Cause.** The search began at the condition's position, met the trim, and gave up.

**Fix.** It goes on among the kept messages. Only the request's own message counts there.

**Test.** `HttpRepeatsTest.aMessageThatIsKeptIsFoundThoughOthersAreGone`.

**Cost.** One more read for such a repeat.
