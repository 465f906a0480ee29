# Silent sockets on the Kafka port locked every user out

**Found by** an independent test of rights and limits.

**How it showed.** With 900 sockets that sent nothing on each Kafka port, the admin's commands were refused on the nodes' own ports.

**Cause.** The Kafka port counted a socket as a client when it accepted it. The node's own port does so after the gate, and evicts sockets that stay silent.

**Fix.** Both ports use one class, `PendingHandshakes`. A Kafka connection takes a client's place at its login. A lobby also makes room when the other port's
clients have used it up.

**Test.** `KafkaLoginTest.silentSocketsTakeNoUsersPlace`.

**Cost.** A node keeps 64 more file descriptors in reserve.
