package io.weft.core.relay;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/** Bounds the blocks of all a head's stripes. Beyond its size it drops the one that was used longest ago, whoever still wants it. */
final class KeptBlocks {
    private static final int IDLE_BEATS = 300;

    private final long limitBytes;

    /** The oldest use comes first. */
    private final Map<Block, Use> uses = new LinkedHashMap<>(16, 0.75f, true);

    private long bytes;

    private static final class Use {
        final Stripe stripe;
        long beat;

        Use(Stripe stripe) {
            this.stripe = stripe;
        }
    }

    KeptBlocks(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    void add(Block block, Stripe stripe, long beat) {
        uses.put(block, new Use(stripe));
        stripe.blocks.put(block.first, block);
        bytes += block.memoryBytes();
        onUsed(block, beat);
    }

    void onUsed(Block block, long beat) {
        Use use = uses.get(block);
        if (use != null) {
            use.beat = beat;
        }
    }

    void evict(long beat) {
        for (Iterator<Map.Entry<Block, Use>> all = uses.entrySet().iterator(); all.hasNext(); ) {
            Map.Entry<Block, Use> oldest = all.next();
            if (bytes <= limitBytes && beat - oldest.getValue().beat < IDLE_BEATS) {
                return;
            }
            all.remove();
            oldest.getValue().stripe.blocks.remove(oldest.getKey().first);
            release(oldest.getKey());
        }
    }

    void dropAllOf(Stripe stripe) {
        for (Block block : stripe.blocks.values()) {
            uses.remove(block);
            release(block);
        }
        stripe.blocks.clear();
    }

    private void release(Block block) {
        bytes -= block.memoryBytes();
        block.items.release();
    }
}
