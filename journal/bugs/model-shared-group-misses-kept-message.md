# Readers of a kept topic passed over a hole in the whole log's files, though the topic's own files had those messages

**Fixed.** [The simulation of all features](../product-simulation.md) found it with seed 227, at 10191827.

**How it showed.** A recovery gave up positions 1109 to 1116 of the whole log, and its plan said that the kept topics still had them. A group never got message 1109, and was not told.

**Cause.** When a topic's own files cannot serve a read, because a floor has risen or a file is missing, the server reads the whole log's files instead. That ignored their holes.
The search for a Kafka offset in a compacted topic also used those files, so a consumer that stood in a hole always skipped the rest of it.

**Fix.** A read ends at each edge of a hole. Inside one, only the topics' own files serve it, so the reader gets the messages, a notice or an error. The search uses those files there too.

**Tests.** `HoleInTheLogTest`.

**Cost.** One more request for each edge. A reader that comes from the log is told once in the hole if the files have dropped a tombstone there or later.
