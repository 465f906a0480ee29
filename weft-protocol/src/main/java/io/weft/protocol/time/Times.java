package io.weft.protocol.time;

/**
 * The times that mean the same in many parts: ticks, pauses before a retry, timeouts of calls, and how long things are
 * kept.
 *
 * <p>Take one of these, or a measurement, before declaring a time. A part declares its own only if its algorithm depends
 * on the value, and derives it from any time that it must stay above or below. A change here shifts every seeded test.
 */
public final class Times {
    private static final long MILLISECOND = 1_000_000;
    private static final long SECOND = 1000 * MILLISECOND;

    // Periodic work.

    /** The tick of a part that paces work or resends it, so that a late tick would show as a delay. */
    public static final long FAST_TICK_NS = 50 * MILLISECOND;

    /** The usual tick, at which a part checks its deadlines and takes up what is left to do. */
    public static final long TICK_NS = 2 * FAST_TICK_NS;

    /** The tick of a part that watches for something that takes seconds, such as a hung disk or a lost voter. */
    public static final long SLOW_TICK_NS = 5 * TICK_NS;

    /** How often work is done that no request waits for. */
    public static final long HOUSEKEEPING_NS = 10 * TICK_NS;

    /** How often another node is asked for a state that it does not push. */
    public static final long POLL_NS = 2 * TICK_NS;

    /** How often a step of a few milliseconds is looked at, while the next waits for its end. */
    public static final long FAST_POLL_NS = POLL_NS / 20;

    // Pauses before another attempt.

    /** The first pause of a back-off for which a client waits. */
    public static final long FIRST_RETRY_NS = 2 * MILLISECOND;

    /** The pause while a client waits for the result. */
    public static final long URGENT_RETRY_NS = 20 * MILLISECOND;

    /** The pause while a role cannot start or go on without the result. */
    public static final long SHORT_RETRY_NS = 50 * MILLISECOND;

    /** The usual pause. */
    public static final long RETRY_NS = 200 * MILLISECOND;

    /** The longest pause of a back-off for which a client waits. */
    public static final long LONGEST_BACKOFF_NS = SECOND;

    /** The pause when an attempt is costly, or the result is not urgent. */
    public static final long LONG_RETRY_NS = 2 * SECOND;

    // Timeouts of calls. Each is longer than those of the calls that may be made to answer it.

    /** For a call whose caller has another node to ask, or can do without the answer. */
    public static final long SHORT_CALL_NS = 500 * MILLISECOND;

    /** For a call that a node answers by itself. */
    public static final long CALL_NS = 2 * SHORT_CALL_NS;

    /** For a call whose answer may wait for other nodes. */
    public static final long RELAYED_CALL_NS = 2 * CALL_NS;

    /** For a call whose answer may have to be read from a log. */
    public static final long READING_CALL_NS = 3 * CALL_NS;

    /** For a call that is to outlast an election, or that moves much data. */
    public static final long LONG_CALL_NS = 5 * CALL_NS;

    /** For a whole request, with all its attempts. */
    public static final long REQUEST_NS = 2 * LONG_CALL_NS;

    /** For a recovery, and for each of its questions. A broker that is taken for silent may cost data. */
    public static final long RECOVERY_NS = 3 * REQUEST_NS;

    /** How long a publisher, and most of Kafka's clients, wait by default. Nothing is held longer for their sake. */
    public static final long CLIENT_TIMEOUT_NS = 30 * SECOND;

    // How long things are kept.

    /** An answer counts as fresh for this long, so that a crowd of askers costs one question. */
    public static final long FRESH_NS = TICK_NS;

    /** What the root has said of a topic or a limit is relied on for this long. */
    public static final long CACHED_NS = SECOND;

    /** What is held for one caller is let go when it has not been used for this long. */
    public static final long IDLE_NS = 5 * SECOND;

    /** The same, for what is kept ready because making it again would delay publishers. */
    public static final long LONG_IDLE_NS = 2 * IDLE_NS;

    /** The same, for what costs next to nothing to keep. */
    public static final long FORGET_NS = 60 * SECOND;

    /** A failure counts as recent for this long. */
    public static final long RECENT_FAILURE_NS = 10 * SECOND;

    /** A warning about a lasting condition is repeated this often. */
    public static final long WARNING_PAUSE_NS = 60 * SECOND;

    private Times() {}
}
