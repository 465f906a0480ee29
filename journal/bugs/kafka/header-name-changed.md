# A header's name that was not UTF-8 was acknowledged and stored changed

**Found by** an independent test of Kafka's clients.

**How it showed.** A name in Latin-1 came back with replacement characters.

**Cause.** It was decoded leniently and encoded again.

**Fix.** The batch is refused with `INVALID_RECORD`.

**Test.** `KafkaRefusalsTest.aHeaderWhoseNameIsNotUtf8IsRefused`.

**Cost.** A check of each name, not measured. A producer that sends such names now gets an error.
