# A reader in the archive was not told of trimmed messages of a forgotten topic

**Fixed.** Found by an independent test of readers and groups.

**How it showed.** A group named a kept topic, and one that was trimmed, deleted and then forgotten by the root. It passed 100 lost messages in silence.

**Cause.** `MissingMessages` left out a name that had no record.

**Fix.** It counts what such a topic may have had as a loss, as the check for the log does.

**Test.** `AcceptedLossesTest.aForgottenTopicIsALossInTheArchive`.

**Cost.** Once the root has forgotten a topic, a reader below the log's start may be told of a name that never had a message there.
