package io.weft.node.watch;

import io.weft.client.GroupInfo;
import io.weft.client.GroupInfo.Activity;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the page shows of a group that is opened. It names no topic, so the right to watch the group is enough. */
record GroupDetail(List<Member> members, List<Long> skipped) {
    record Member(
            String id,
            @Nullable String name,
            @Nullable String host,
            @Nullable Long lastPollMs,
            int slots,
            @Nullable Long position) {}

    static GroupDetail of(GroupInfo group) {
        return new GroupDetail(group.members().stream().map(GroupDetail::of).toList(), group.skipped());
    }

    private static Member of(GroupInfo.Member member) {
        Optional<Activity> activity = member.activity();
        return new Member(
                Long.toHexString(member.id()),
                activity.map(Activity::name).orElse(null),
                activity.map(Activity::host).orElse(null),
                activity.map(its -> its.sinceLastPoll().toMillis()).orElse(null),
                member.slots(),
                member.position().stream().boxed().findAny().orElse(null));
    }
}
