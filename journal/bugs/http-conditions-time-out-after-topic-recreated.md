# Once a conditional topic had hidden messages, shards stopped loading its keys

**Fixed.** Found by an independent test of the HTTP API.

**How it showed.** A topic was deleted and created again. After a restart, most of 40,000 conflicts timed out.

**Cause.** A load read back into the hidden messages, failed, and was never tried again.

**Fix.** After a failure `KnownKeys` asks for the topic's floor, and loads down to that. A name that it cannot find is asked for again at the next call.

**Test.** `OldConditionsTest.aNewOwnerLoadsTheKeysAboveHiddenMessages`.

**Cost.** One question for each load that fails.
