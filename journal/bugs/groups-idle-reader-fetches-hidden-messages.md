# A reader that had been idle fetched and delivered hidden messages

**Fixed.** Found by an independent test of readers and groups.

**How it showed.** Ten seconds after its topic's deletion, a reader that had freed its buffers got 999 of its messages.

**Cause.** Floors were asked for only after a delivery.

**Fix.** A reader that begins to fetch with stale floors delivers nothing until it has new ones.

**Test.** `AcceptedLossesTest.anIdleReaderFetchesNoHiddenMessages`.
