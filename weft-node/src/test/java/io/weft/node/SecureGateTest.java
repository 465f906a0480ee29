package io.weft.node;

import static org.assertj.core.api.Assertions.assertThat;

import javax.naming.InvalidNameException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SecureGateTest {
    @ParameterizedTest
    @ValueSource(strings = {"CN=a,OU=weft-node,OU=eng", "CN=a,OU=eng,OU=weft-node"})
    void everyUnitCounts(String subject) throws InvalidNameException {
        assertThat(SecureGate.valuesOf("OU", subject)).containsExactlyInAnyOrder("eng", SecureGate.NODE_UNIT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"CN=weft-node,OU=eng", "CN=a\\,OU=weft-node,OU=eng"})
    void noOtherPartDoes(String subject) throws InvalidNameException {
        assertThat(SecureGate.valuesOf("OU", subject)).containsExactly("eng");
    }
}
