package io.weft.protocol.admin;

import io.weft.protocol.wire.Request;

/**
 * An admin's request that changes the cluster. A client sends it inside a {@link ChangeMessages.ChangeCluster}. Clients before
 * release 3 send it bare, and the node that takes it then draws the ticket.
 */
public interface AdminChange<R> extends Request<R> {}
