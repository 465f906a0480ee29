package io.weft.protocol.segment;

import io.weft.protocol.feed.Filter;
import io.weft.protocol.net.Session;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** The filters that one replica has been told of. The number of the one that was used longest ago is given to the next. */
final class FilterNumbers {
    private final Map<Filter, Integer> numbers = new LinkedHashMap<>(2, 0.75f, true);

    int numberOf(Filter filter, Session replica) {
        Integer number = numbers.get(filter);
        if (number == null) {
            number = numbers.size() < FetchMessages.FILTERS
                    ? numbers.size()
                    : Objects.requireNonNull(
                            numbers.remove(numbers.keySet().iterator().next()));
            numbers.put(filter, number);
            replica.tell(new FetchMessages.DefineFilter(number, filter));
        }
        return number;
    }

    void clear() {
        numbers.clear();
    }
}
