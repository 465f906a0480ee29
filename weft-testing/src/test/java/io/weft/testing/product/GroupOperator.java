package io.weft.testing.product;

import io.weft.client.Behind;
import io.weft.client.GroupInfo;
import io.weft.client.GroupLag;
import io.weft.client.Groups;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Steps in while groups run. */
final class GroupOperator {
    private final Stage stage;
    private final Operator operator;
    private final Audience audience;

    GroupOperator(Stage stage, Operator operator, Audience audience) {
        this.stage = stage;
        this.operator = operator;
        this.audience = audience;
    }

    void evict() {
        describeAny().filter(group -> !group.members().isEmpty()).ifPresent(group -> {
            long member = stage.pick(group.members()).id();
            operator.command("evict from " + group.name(), () -> groups().evictAsync(group.name(), member));
        });
    }

    void skip() {
        describeAny().ifPresent(group -> {
            Account account = audience.groups.get(group.name());
            account.nextToSkip().map(Sent::position).ifPresent(position -> {
                account.mayMiss(position);
                if (operator.command(
                        "skip " + position + " in " + group.name(), () -> groups().skipAsync(group.name(), position))) {
                    account.onSkipped(position);
                }
            });
        });
    }

    /** What is shown as a group's oldest unread message is one of its own, and not below its commit. Clocks step, so ages are not checked. */
    void look() {
        describeAny().ifPresent(group -> {
            List<GroupLag> found = new ArrayList<>();
            operator.command(
                    "look at " + group.name(),
                    () -> groups().behindAsync(List.of(group)).thenAccept(found::addAll));
            found.stream()
                    .flatMap(counted -> counted.behind().stream())
                    .filter(Behind::exact)
                    .flatMapToLong(behind -> behind.position().stream())
                    .forEach(position -> audience.groups
                            .get(group.name())
                            .checkOldest(position, group.position().orElse(0)));
        });
    }

    private Optional<GroupInfo> describeAny() {
        List<GroupInfo> found = new ArrayList<>();
        if (!audience.groups.isEmpty()) {
            String name = stage.pick(List.copyOf(audience.groups.keySet()));
            operator.command(
                    "describe " + name, () -> groups().describeAsync(name).thenAccept(found::add));
        }
        return found.stream().findAny();
    }

    private Groups groups() {
        return stage.groups();
    }
}
