package io.weft.protocol.front;

/** Publishers, names and groups hash into a fixed number of buckets. A shard owns a range of them. */
public final class Buckets {
    public static final int BITS = 10;
    public static final int COUNT = 1 << BITS;

    /** An identity's serial number ends in its slot in the bucket's table. The rest of it never repeats either. */
    public static final int SLOT_BITS = 16;

    public static final int SLOTS = 1 << SLOT_BITS;

    private Buckets() {}

    /** A publisher's identity is its bucket, in the low bits, and a serial number that the bucket never uses again. */
    public static long publisher(int bucket, long serial) {
        return serial << BITS | bucket;
    }

    public static int ofPublisher(long publisher) {
        return (int) publisher & (COUNT - 1);
    }

    public static int slot(long publisher) {
        return (int) (publisher >>> BITS) & (SLOTS - 1);
    }

    /** Takes the low bits of the slot. */
    public static long withSlot(long publisher, int slot) {
        return publisher ^ (long) ((slot(publisher) ^ slot) & (SLOTS - 1)) << BITS;
    }

    /** The identities of one name do, and no other publisher does while the name lasts. */
    public static boolean shareSlot(long publisher, long other) {
        return ofPublisher(publisher) == ofPublisher(other) && slot(publisher) == slot(other);
    }

    public static int ofName(String name) {
        return name.hashCode() * 0x9E3779B9 >>> (Integer.SIZE - BITS);
    }
}
