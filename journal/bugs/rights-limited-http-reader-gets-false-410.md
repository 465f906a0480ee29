# Over HTTP, a user with limited rights is told of a loss when only others' messages were trimmed

**Fixed.** Found by an independent test of rights and quotas.

**How it showed.** `GET /v1/messages?from=2` got 410, while `weft read --from 2` gave the same user its next message.

**Cause.** HTTP reads with the node's rights, so every topic's losses counted as the reader's.

**Fix.** The reader passes on whose rights it reads for, and only that user's topics count.

**Test.** `UsersApartTest.aReaderIsToldOnlyOfTrimsInItsOwnTopics`.
