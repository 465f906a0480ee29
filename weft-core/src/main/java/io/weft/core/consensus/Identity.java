package io.weft.core.consensus;

import io.microraft.RaftEndpoint;
import io.netty.buffer.ByteBuf;
import io.weft.protocol.wire.Handwritten;
import io.weft.protocol.wire.Wire;

/**
 * Who Raft takes a node to be. A node that restarts while the others carry on gets a new identity, so nothing that it
 * promised and may have forgotten is held against the new one.
 *
 * @param serial tells one node's identities apart. 0 marks a vacant seat, which counts towards the size of the quorum
 *     but never votes
 * @param seat the node whose place among the voters this identity was created to take, often its own
 */
record Identity(int node, long serial, String address, int seat) implements RaftEndpoint, Handwritten {
    static final Reader<Identity> READER = Identity::read;

    static Identity read(ByteBuf in) {
        return new Identity(in.readInt(), in.readLong(), Wire.readString(in), in.readInt());
    }

    @Override
    public void write(ByteBuf out) {
        Wire.writeString(out.writeInt(node).writeLong(serial), address);
        out.writeInt(seat);
    }

    Identity vacated() {
        return new Identity(node, 0, address, node);
    }

    /** A vacant seat that has just been added, or is about to go. See {@link Resizing}. */
    Identity asMargin() {
        return new Identity(node, 0, address, 0);
    }

    boolean isMargin() {
        return isVacant() && seat == 0;
    }

    boolean isVacant() {
        return serial == 0;
    }

    @Override
    public Object getId() {
        return "node" + node + "/" + Long.toHexString(serial);
    }
}
