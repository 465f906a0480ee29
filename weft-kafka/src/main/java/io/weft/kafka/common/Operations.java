package io.weft.kafka.common;

import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;

/** A user's rights as Kafka's sets of authorized operations. A client that asks for one may fail if it is left out. */
public final class Operations {
    public static final int ON_CLUSTER = bits(AclOperation.DESCRIBE, AclOperation.IDEMPOTENT_WRITE);

    private Operations() {}

    public static int onTopic(Principal principal, String topic) {
        int publish = bits(AclOperation.WRITE, AclOperation.CREATE, AclOperation.DESCRIBE);
        int read = bits(AclOperation.READ, AclOperation.DESCRIBE);
        int change = bits(AclOperation.ALTER, AclOperation.ALTER_CONFIGS, AclOperation.DELETE);
        return (principal.mayAll(Right.ADMIN) ? change : 0)
                | (principal.may(Right.PUBLISH, topic) ? publish : 0)
                | (principal.may(Right.READ, topic) ? read : 0);
    }

    public static int onGroup(Principal principal, String group) {
        return principal.may(Right.GROUP, group)
                ? bits(AclOperation.READ, AclOperation.DESCRIBE, AclOperation.DELETE)
                : 0;
    }

    private static int bits(AclOperation... operations) {
        return Stream.of(operations)
                .mapToInt(operation -> 1 << operation.code())
                .sum();
    }
}
