package io.weft.protocol.admin;

import io.weft.protocol.admin.SettingsMessages.SettingText;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.List;

/** How any node's {@code FRONT} service shows and changes users' quotas. Both need the admin right. */
public final class QuotaMessages {
    /** In place of a user: each one who has no value of its own. */
    public static final String EVERY_USER = "*";

    /** For a value: takes it off the user. */
    public static final String DEFAULT_VALUE = "default";

    private static final int FIRST_RELEASE = 4;

    private QuotaMessages() {}

    @Tag(0x9007A001)
    public record DescribeQuota(String user) implements Request<Quota> {
        @Override
        public int release() {
            return FIRST_RELEASE;
        }
    }

    /** Makes all of the changes, or none. */
    @Tag(0x9007A002)
    public record ChangeQuota(String user, List<SettingText> changes) implements AdminChange<Quota> {
        @Override
        public int release() {
            return FIRST_RELEASE;
        }
    }

    /** What holds for one user, in the whole cluster. */
    public record Quota(List<QuotaLimit> limits) {}

    /**
     * @param key {@code publish.rate} or {@code read.rate}, in bytes a second, or {@code topics}
     * @param value {@link Long#MAX_VALUE} for no limit
     * @param setFor the user, {@link #EVERY_USER}, or empty if it is not set
     */
    @Sized
    public record QuotaLimit(String key, long value, String setFor) {}
}
