package io.weft.testing.product;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What the operator's settings and commands let the cluster remove at one moment. It never takes the cluster's word for them. While a
 * change is under way, the policies from before and after it both count.
 */
final class Mandate {
    /** Stands for the log among the names of topics. */
    static final String LOG = "";

    private final Map<String, List<Policy>> policies = new TreeMap<>();
    final List<Predicate<Sent>> deletions = new ArrayList<>();
    long trimTo;
    long forcedTo;
    /** A forced trim or a recovery may have left the index without counts below here, so that it tells every reader there of a loss. */
    long uncountedTo;

    Mandate copy() {
        Mandate copy = new Mandate();
        copy.policies.putAll(policies);
        copy.deletions.addAll(deletions);
        copy.trimTo = trimTo;
        copy.forcedTo = forcedTo;
        copy.uncountedTo = uncountedTo;
        return copy;
    }

    List<Policy> of(String topic) {
        return policies.getOrDefault(topic, List.of(Policy.NONE));
    }

    boolean may(String topic, Predicate<Policy> test) {
        return of(topic).stream().anyMatch(test);
    }

    void propose(String topic, Policy policy) {
        policies.put(topic, Stream.concat(of(topic).stream(), Stream.of(policy)).toList());
    }

    void decide(String topic, Policy policy) {
        policies.put(topic, List.of(policy));
    }

    /** {@code laterBytes} are those of its partition. */
    boolean letsHide(Sent sent, long ageNs, long laterBytes) {
        return deletions.stream().anyMatch(deletion -> deletion.test(sent))
                || may(sent.topic(), policy -> policy.expires(ageNs) || policy.isFilledBy(laterBytes))
                || (may(sent.topic(), Policy::inheritsTime) && may(LOG, policy -> policy.expires(ageNs)));
    }

    boolean letsTrim(Sent sent, long ageNs, long laterBytes) {
        return sent.position() < trimTo || may(LOG, policy -> policy.expires(ageNs) || policy.isFilledBy(laterBytes));
    }
}
