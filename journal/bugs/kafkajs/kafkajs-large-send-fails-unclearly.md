# A send of kafkajs above 32 MiB failed late, with a connection error

**Found by** an independent test of the clients, from reading.

**How it showed.** A `send()` of forty records of 1 MiB failed after 12 s with `write ECONNRESET`. Each try closed the connection, and so failed the producer's other sends under way too.

**Cause.** kafkajs never splits a send, and one listener gets all of it. A request above 32 MiB closed its connection, which kafkajs retries.

**Fix.** A produce request in kafkajs's version, of up to 1 GiB, is read to its end without being kept, and gets `MESSAGE_TOO_LARGE`. That send now fails in 0.6 s, and the connection goes on.

**Test.** `KafkaJsTest.aSendThatIsTooLargeForOneRequestIsToldSoAndTheNextIsStored`.

**Cost.** The answer names no topic, which kafkajs does not mind. With `acks=0` only the node's log tells of it.
