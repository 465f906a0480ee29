package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.core.group.Coordinator;
import io.weft.protocol.front.Buckets;
import io.weft.testing.fuzz.Target;
import java.util.List;

/**
 * A bucket of a checkpoint, and the grants after it, as if their checksum had passed. Any exception is a fair answer to
 * nonsense here, since it stops the node. Running out of memory or time is not.
 */
public final class ShardStateTarget implements Target {
    @Override
    public void run(byte[] input) {
        ByteBuf in = Unpooled.wrappedBuffer(input);
        Bucket bucket = new BucketRange(0, 1, new Coordinator(() -> 0)).get(0);
        try {
            bucket.load(in);
            bucket.tidy(Grants.load(in));
        } catch (RuntimeException refused) {
            return;
        }
        bucket.save(Unpooled.buffer());
    }

    @Override
    public List<byte[]> seeds() {
        BucketRange buckets = new BucketRange(0, 1, new Coordinator(() -> 0));
        for (int serial = 1; serial <= 3; serial++) {
            int row = buckets.publishers.open(Buckets.publisher(0, serial), 7, 0);
            buckets.publishers.append(row, 5, 10 * serial);
        }
        ByteBuf out = Unpooled.buffer();
        buckets.get(0).save(out);
        new Grants().save(out, 0);
        return List.of(ByteBufUtil.getBytes(out));
    }
}
