# Early batches fill a node's memory for HTTP, so the batches that they wait for are refused

**Fixed.** Found by an independent stress test.

**How it shows.** After 66 s, 155 of 384 messages were stored, and thirteen publishers had stopped with "this node has no memory for more requests over HTTP". Without names, or with eight times the memory, all takes 8 s.

**To stage it.** Give three nodes the memory of 1 GiB machines. Let sixteen named Python publishers each send 24 messages of 900 KB.

**Cause, from reading the code.** `PublishRequest` admits bodies in any order. A batch that is stored but early keeps its memory in `RelaySender` for 10 s. So `http_requests` fills with batches whose predecessors get 503, and their repeats fill it again.

**Fix.** A node that refuses a body for lack of memory ends the wait of its early batches, with 504. Their shards go on holding them, so that costs only a repeat. It helps any client.
The Python and Node.js clients also [send the oldest batch alone](thin-slow-uplink-stops-named-publisher.md) after a failure.

**Tests.** `NamedPublishersTest.earlyBatchesMakeRoomForTheOneThatTheyWaitFor`, and "after a refusal the oldest batch goes alone" in both clients' tests.

**Cost.** While memory is short, early batches are sent twice.
