# A member whose work hung kept its keys without limit, and its standby never took over

**Fixed.** Found by an independent test of release 0.5.

**Cause.** The client's loop kept the member's session alive, whether or not the program polled. No setting or command ended it.

**Fix.** A member that has not polled for five minutes loses its keys to a waiting one, and `weft groups evict` removes one. See [stuck groups](../stuck-groups.md).

**Tests.** `HungMemberTest`, and `GroupCommandsTest` for the command. Members of the product simulation rest beyond their timeout, and its operator evicts them.
