# The repeat of a stored POST got 507 if its topic had been deleted

**Fixed.** Found by an independent test of the HTTP API.

**How it showed.** A user with `topics=1` posted to one topic, which was deleted, and then to another. The first request's repeat got 507.

**Cause.** Topics were created before the key was looked up. With room, a repeat so created a deleted topic again.

**Fix.** They are created only once the key shows no earlier attempt.

**Test.** `UsersLimitsTest.aRepeatGetsItsPositionThoughItsTopicCannotBeCreatedAgain`.

**Cost.** A request that is refused for its topic has taken its key's name.
