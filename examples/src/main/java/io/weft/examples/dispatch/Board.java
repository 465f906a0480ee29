package io.weft.examples.dispatch;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;

/**
 * Which truck carries which order. The longest-waiting order gets the longest-idle truck, so the result depends on how
 * the events of three topics interleave. Replicas agree only because they all see the same interleaving.
 */
final class Board {
    static final String ORDERS = "orders";
    static final String TRUCKS = "trucks";
    static final String CANCELLATIONS = "cancellations";

    private final Queue<String> waitingOrders = new ArrayDeque<>();
    private final Queue<String> idleTrucks = new ArrayDeque<>();
    private final Map<String, String> truckByOrder = new TreeMap<>();

    void apply(String topic, String id) {
        switch (topic) {
            case ORDERS -> waitingOrders.add(id);
            case TRUCKS -> idleTrucks.add(id);
            case CANCELLATIONS -> cancel(id);
            default -> throw new IllegalArgumentException("not a dispatch topic: " + topic);
        }
        while (!waitingOrders.isEmpty() && !idleTrucks.isEmpty()) {
            truckByOrder.put(waitingOrders.remove(), idleTrucks.remove());
        }
    }

    Map<String, String> assignments() {
        return new TreeMap<>(truckByOrder);
    }

    void write(DataOutput out) throws IOException {
        for (Collection<String> ids :
                List.of(waitingOrders, idleTrucks, truckByOrder.keySet(), truckByOrder.values())) {
            out.writeInt(ids.size());
            for (String id : ids) {
                byte[] bytes = id.getBytes(UTF_8);
                out.writeInt(bytes.length);
                out.write(bytes);
            }
        }
    }

    static Board read(ByteBuffer in) {
        Board board = new Board();
        board.waitingOrders.addAll(readIds(in));
        board.idleTrucks.addAll(readIds(in));
        List<String> orders = readIds(in);
        Iterator<String> trucks = readIds(in).iterator();
        orders.forEach(order -> board.truckByOrder.put(order, trucks.next()));
        return board;
    }

    private static List<String> readIds(ByteBuffer in) {
        List<String> ids = new ArrayList<>();
        for (int left = in.getInt(); left > 0; left--) {
            byte[] bytes = new byte[in.getInt()];
            in.get(bytes);
            ids.add(new String(bytes, UTF_8));
        }
        return ids;
    }

    private void cancel(String order) {
        waitingOrders.remove(order);
        String truck = truckByOrder.remove(order);
        if (truck != null) {
            idleTrucks.add(truck);
        }
    }
}
