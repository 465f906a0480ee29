# One Kafka record with millions of headers stopped node after node

**Found by** an independent test of rights and limits.

**How it showed** A record of 8 MB with 4,000,000 empty headers ended each listener that got it with `OutOfMemoryError`.

**Cause** Kafka's parser and `Unpacker` made about 200 bytes of objects for a header of two, before the size was checked.
`Body.headers` did the same for stored messages.

**Fix** `PackedHeaders` leaves headers in their bytes and makes each when it is asked for. `KafkaRecord` reads records with it,
and so does `Body.headers`, for Kafka's consumers and for Weft's readers. Stored messages stay readable however many headers they
have. A record is `MESSAGE_TOO_LARGE` from about 830,000 headers on, as before, since each counts 10 bytes.

**Test** `KafkaWideRequestsTest`: 7,000,000 headers are refused, and 800,000 are stored and fetched, on a node of 1 GiB. No test
stores millions through Weft's own protocol.

**Cost** A message's list of headers cannot be changed, and each look at it makes a new `Header`. Reasoned, not measured.
