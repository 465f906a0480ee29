package io.weft.core.view;

import io.weft.protocol.admin.AdminMessages.Trimmed;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;

/**
 * A fact of the view: an admin has trimmed a stopped or full log before it was known what Kafka's partitions lose by that. For
 * clients the log begins at {@code position} from then on. The view's own start follows as the leader reads the messages in between,
 * as it does for retention, and nothing is deleted before that.
 */
@Tag(0x4B93E17A)
public record DeferredTrim(long position) {
    /** Raises the fact. The reply is below the position while the sender should wait for the deletion, and ask again. */
    @Tag(0x7D2C58B1)
    public record Declare(long position) implements Request<Trimmed>, Upgrade.Format3 {}

    /** 0 if there has been none. */
    public static long positionIn(ClusterView view) {
        DeferredTrim fact = view.fact(DeferredTrim.class);
        return fact == null ? 0 : fact.position;
    }

    /** Where the log begins for clients. */
    public static long firstKept(ClusterView view) {
        return Math.max(view.start(), positionIn(view));
    }

    /** The same for a path that matters. */
    public static final class Follower {
        private Object facts = List.of();
        private long position;

        @SuppressWarnings("ReferenceEquality")
        public long firstKept(ClusterView view) {
            if (facts != view.facts()) {
                facts = view.facts();
                position = positionIn(view);
            }
            return Math.max(view.start(), position);
        }
    }
}
