package io.weft.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UserPlacesTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 16, 64})
    void greedyUsersLeaveAPlaceToANewcomer(int users) {
        UserPlaces places = new UserPlaces(1024);
        List<String> holders = IntStream.range(0, 2048)
                .mapToObj(i -> "user-" + i % users)
                .filter(places::tryTake)
                .toList();

        assertThat(places.tryTake("newcomer")).isTrue();
        holders.forEach(places::giveBack);
        assertThat(IntStream.range(0, 2048).filter(i -> places.tryTake(""))).hasSize(1023);
    }
}
