package io.weft.protocol.index;

/** What a slice says of one batch: the fields of its {@linkplain Entries entry}, and its digest's header. An instance is used again and again. */
public class OrderedBatch {
    public final DigestHeader digest = new DigestHeader();
    public long segment;
    public int offset;
    public int length;
    public int messages;
    public int tag;

    /** What it takes in its segment, with its digest's rows. */
    public int storedBytes() {
        return length + digest.rowsBytes();
    }
}
