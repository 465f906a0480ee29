# A member whose work hangs keeps its keys without limit, and its standby never takes over

**Open,** and it has no test in the project yet. Found by an independent test of release 0.5.

**Cause.** The client's loop keeps the member's session alive, whether or not the program polls. No setting or command ends it.

**Planned.** A member that has not polled for five minutes loses its keys to a waiting one, and `weft groups evict` removes one.
