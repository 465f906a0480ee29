/*
 * Conditions on one key, through a shard's takeovers (core.shard.Conditions and client.ConditionalCalls).
 *
 * A call names any position up to the log's end. Every copy that it has sent may reach any owner, at any time and any
 * number of times, and answers may be lost. The root starts a new generation whenever it likes, and a deposed owner
 * never finds out. An owner knows only its own messages, and may forget those. A message can be read as soon as it
 * commits, which is before its owner hears of the grant.
 *
 * It leaves out trims, and the client's count of its copies: here a call is in doubt if any copy of it has
 * been released.
 *
 * pass:
 * fail: -DNO_FENCE
 * fail: -DNO_FIRST_FLOOR
 * fail: -DFORGETS_SILENTLY
 * fail: -DNO_WAIT_FOR_GRANT
 * fail: -DPENDING_IS_CONFLICT
 * fail: -DEARLY_ANSWER
 * fail: -DNO_SEARCH_BELOW_FLOOR
 * fail: -DNO_SEARCH_FOR_OWN
 * fail: -DPAST_THE_END
 */
#define CALLS 3
#define GENERATIONS 2
#define OTHERS 1 /* messages of other keys */
#define NONE 255

mtype = { open, ordered, conflict };

/* The root. */
byte length, others;
byte keyEndBelow[CALLS + OTHERS + 1]; /* for each length that the log has had, one past the key's last message */
byte generation;
byte firstPosition; /* of the current generation */

/* The calls. */
mtype state[CALLS];
byte named[CALLS];    /* what the application gave */
byte raised[CALLS];   /* the condition of its latest copies */
byte endAtStart[CALLS];
byte stored[CALLS];   /* one past its position, or 0 */
bool inDoubt[CALLS];

#ifdef NO_FENCE
#define MAY_COMMIT true
#else
#define MAY_COMMIT (generation == me)
#endif

/* A refusal leaves with a grant too. */
#ifdef EARLY_ANSWER
#define MAY_ANSWER true
#else
#define MAY_ANSWER (generation == me)
#endif

#if defined(NO_WAIT_FOR_GRANT) || defined(PENDING_IS_CONFLICT)
#define MAY_DECIDE (pending == NONE || grantedEnd > 0)
#else
#define MAY_DECIDE (pending == NONE)
#endif

#ifdef NO_SEARCH_FOR_OWN
#define FINDS_OWN(c, keyEnd) false
#else
#define FINDS_OWN(c, keyEnd) (inDoubt[c] && stored[c] > endAtStart[c] && stored[c] <= keyEnd)
#endif

/* A call hears that its key ends at keyEnd, above its condition. */
inline hearConflict(c, keyEnd) {
    if
    :: FINDS_OWN(c, keyEnd) -> state[c] = ordered
    :: else ->
        assert(stored[c] == 0);                       /* no conflict with itself */
        assert(keyEnd > named[c] && keyEnd <= length); /* no false conflict */
        assert(keyEnd >= keyEndBelow[endAtStart[c]]); /* it names a message that was the last during the call */
        state[c] = conflict
    fi
}

/* It searches the log from its condition up to the floor. */
inline hearFloor(c, below) {
#ifdef NO_SEARCH_BELOW_FLOOR
    raised[c] = below
#else
    if
    :: keyEndBelow[below] > raised[c] -> hearConflict(c, keyEndBelow[below])
    :: else -> raised[c] = (below > raised[c] -> below : raised[c])
    fi
#endif
}

active proctype clients() {
    byte c;
    do
    :: atomic { c < CALLS ->
#ifdef PAST_THE_END
        named[c] = length + 1;
#else
        named[c] = length;
#endif
        do
        :: named[c] > 0 -> named[c]--
        :: break
        od;
        raised[c] = named[c];
        endAtStart[c] = length;
        state[c] = open;
        c++ }
    :: break
    od
}

active proctype root() {
    do
    :: atomic { generation + 1 < GENERATIONS -> generation++; firstPosition = length }
    :: atomic { others < OTHERS -> others++; length++; keyEndBelow[length] = keyEndBelow[length - 1] }
    :: break
    od
}

active [GENERATIONS] proctype owner() {
    byte me = _pid - 2;
    byte floor, keyEnd; /* keyEnd is 0 while the table lacks the key */
    byte pending = NONE, grantedEnd;
    byte c, since;
end_waiting:
    atomic { generation == me ->
#ifndef NO_FIRST_FLOOR
        floor = firstPosition
#endif
    };
end_serving:
    do
    :: atomic { MAY_DECIDE ->
        select(c : 0 .. CALLS - 1);
        if
        :: since = named[c]
        :: since = raised[c]
        fi;
        if
        :: state[c] == 0
#ifdef PENDING_IS_CONFLICT
        :: state[c] == open && pending != NONE -> hearConflict(c, grantedEnd)
        :: pending != NONE
#endif
        :: keyEnd == 0 && since < floor ->
            if
            :: MAY_ANSWER && state[c] == open -> hearFloor(c, floor)
            :: skip
            fi
        :: since < keyEnd ->
            if
            :: MAY_ANSWER && state[c] == open -> hearConflict(c, keyEnd)
            :: skip
            fi
        :: else -> pending = c; grantedEnd = 0; inDoubt[c] = true
        fi;
        c = 0; since = 0 }
    :: atomic { pending != NONE && grantedEnd == 0 && MAY_COMMIT ->
        assert(keyEndBelow[length] <= named[pending]); /* no lost update */
        assert(stored[pending] == 0);        /* stored once */
        assert(state[pending] != conflict);  /* a conflict stores nothing, also later */
        length++;
        keyEndBelow[length] = length;
        stored[pending] = length;
        grantedEnd = length }
    :: atomic { grantedEnd > 0 ->
        if
        :: state[pending] = ordered
        :: skip
        fi;
        keyEnd = grantedEnd; pending = NONE; grantedEnd = 0 }
    :: atomic { keyEnd > 0 ->
#ifndef FORGETS_SILENTLY
        floor = keyEnd;
#endif
        keyEnd = 0 }
    od
}
