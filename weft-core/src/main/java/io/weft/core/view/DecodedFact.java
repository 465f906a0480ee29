package io.weft.core.view;

import io.weft.protocol.wire.Wire;
import java.util.concurrent.atomic.AtomicReference;

/** The last fact of a type that was decoded. A dozen loops look at their facts after each change of the view, and few changes are of facts. */
record DecodedFact(ViewChange.FactSet source, Record value) {
    private static final ClassValue<AtomicReference<DecodedFact>> LAST = new ClassValue<>() {
        @Override
        protected AtomicReference<DecodedFact> computeValue(Class<?> type) {
            return new AtomicReference<>();
        }
    };

    @SuppressWarnings("ReferenceEquality")
    static <T extends Record> T of(ViewChange.FactSet fact, Class<T> type) {
        AtomicReference<DecodedFact> last = LAST.get(type);
        DecodedFact decoded = last.get();
        if (decoded == null || decoded.source != fact) {
            decoded = new DecodedFact(fact, Wire.fromBytes(fact.value(), type));
            last.set(decoded);
        }
        return type.cast(decoded.value);
    }
}
