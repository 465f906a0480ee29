# How does a cluster restart under a crowd of clients?

Nodes shake hands apart from clients, work for clients that have left is dropped, and sessions are resumed. [The manual](../docs/security.md#many-clients-at-once) has the rules.

## What stands in the way

Signatures, and cold JVMs on full processors.
