package io.weft.client.publish;

import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.protocol.time.Times;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What part of the batches each place in the {@link BrokerPreference} gets. A lane's weight grows until its load is too much. While it
 * is not preferred, or is passed over, that brings it no load, so the weight grows however busy it is. A place therefore goes on from
 * the part that it last took, and gets more by degrees, until that meets its broker's weight. Otherwise all clients would flood it at once.
 */
final class PreferredPlaces {
    private static final int LEAST_WEIGHT = BrokerOutcomes.FULL_WEIGHT >> 8;
    private static final int GROWTH_PART = 64;

    private final List<Place> places = new ArrayList<>();

    static final class Place {
        private @Nullable RemoteBroker holder;
        private int most = BrokerOutcomes.FULL_WEIGHT;
        private long sinceNs;

        void onPassedOver(long nowNs) {
            if (holder != null && most == BrokerOutcomes.FULL_WEIGHT) {
                // A moment's delay must not cost a lane the step that it was about to take.
                most = Math.min(most, LEAST_WEIGHT + holder.weight + holder.weight / 4);
            }
            sinceNs = nowNs;
        }

        int weight(RemoteBroker broker, long nowNs) {
            if (holder != broker) {
                most = holder == null ? most : Math.max(LEAST_WEIGHT, Math.min(most, holder.weight));
                holder = broker;
                sinceNs = nowNs;
            } else if (broker.heardNs > sinceNs && broker.weight <= most) {
                most = BrokerOutcomes.FULL_WEIGHT;
            } else if (most < BrokerOutcomes.FULL_WEIGHT && nowNs - sinceNs >= Times.TICK_NS) {
                // Slowly, since a lane that turns late needs some ticks to bring a full weight down to this.
                most = Math.min(BrokerOutcomes.FULL_WEIGHT, most + 1 + most / GROWTH_PART);
                sinceNs = nowNs;
            }
            return Math.min(most, broker.weight);
        }
    }

    Place at(int block, int rank) {
        int index = block * BrokerPreference.RANKS + rank;
        while (places.size() <= index) {
            places.add(new Place());
        }
        return places.get(index);
    }
}
