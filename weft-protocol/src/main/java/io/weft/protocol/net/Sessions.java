package io.weft.protocol.net;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** Outgoing sessions of one loop, one for each endpoint, opened when first needed and again after they close. */
public final class Sessions {
    private final Loop loop;
    private final Routes routes;
    private final Map<Endpoint, Session> open = new LinkedHashMap<>();

    public Sessions(Loop loop, Routes routes) {
        this.loop = loop;
        this.routes = routes.onClose((session, cause) -> open.values().remove(session));
    }

    public Session to(Endpoint endpoint) {
        Session session = open.get(endpoint);
        if (session == null || !session.isOpen()) {
            session = Session.connect(loop, endpoint, routes);
            open.put(endpoint, session);
        }
        return session;
    }

    public boolean isKeptWaiting() {
        return open.values().stream().anyMatch(session -> session.connection().isKeptWaiting());
    }

    public void close() {
        closeAllBut(Set.of());
    }

    public void closeAllBut(Set<String> addresses) {
        new LinkedHashMap<>(open).forEach((endpoint, session) -> {
            if (!addresses.contains(endpoint.address())) {
                session.close();
            }
        });
    }
}
