package io.weft.client.publish;

/** What a silent connection holds, and so how long it is kept. Closing it withdraws what its broker has not read. */
enum LeftCopies {
    NONE(3 * Link.CONNECT_NS),
    WANTED(8 * Link.CONNECT_NS),
    REPLACED(Link.CONNECT_NS / 2);

    final long patienceNs;

    LeftCopies(long patienceNs) {
        this.patienceNs = patienceNs;
    }
}
