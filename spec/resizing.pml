/*
 * Changing the number of seats between three and five (core.consensus.Resizing, Members and ColdStart).
 *
 * Nodes 0 to 2 have seats throughout. Three seats become five through a step in which node 3 votes and node 4 has a margin: a
 * vacant seat that a cold start does not count among the faults. Five become three the same way. The operator may turn back at any time.
 * The promised f rises last and falls first, and as many disks as it allows are old or empty. With WIPES, any number are empty,
 * and the log may stop but must not go back.
 *
 * Logs are as in succession.pml, and the same is left out. Nodes 3 and 4 are learners while they have no seat.
 *
 * pass: -DENTRIES=5 -DFIRST=3
 * pass: -DENTRIES=4 -DFIRST=5
 * pass: -DENTRIES=4 -DFIRST=3 -DWIPES
 * pass: -DENTRIES=4 -DFIRST=5 -DWIPES
 * fail: -DENTRIES=4 -DFIRST=3 -DBOTH_AT_ONCE
 * fail: -DENTRIES=4 -DFIRST=3 -DPROMISE_AT_COMMIT
 * fail: -DENTRIES=4 -DFIRST=5 -DKEEP_PROMISE
 * fail: -DENTRIES=4 -DFIRST=5 -DWIPES -DCOUNT_MARGIN
 */
#define N 5
#define NOBODY 7
#define BIT(i) (1 << (i))
#define HAS(m, i) ((m) >> (i) & 1)
#define COUNT(m) (HAS(m, 0) + HAS(m, 1) + HAS(m, 2) + HAS(m, 3) + HAS(m, 4))
#define THOSE(P, e) (P(0, e) | P(1, e) << 1 | P(2, e) << 2 | P(3, e) << 3 | P(4, e) << 4)

/* By entry: the entries in its log, and how many nodes vote. With 4, the fifth seat is the margin. Entry 0 is no log at all. */
byte holds[ENTRIES + 1], size[ENTRIES + 1];
byte log[N];
byte last = 1, committed = 1;
byte leader = 0, acks;
byte faulty, promised = FIRST / 2;

#define HOLDS(e, other) HAS(holds[e], (other) - 1)
#define VOTERS(e) (BIT(size[e]) - 1)
#define WITNESSES(e) (size[e] == 3 -> 7 : 31)
#define IS_QUORUM(m, e) (COUNT((m) & VOTERS(e)) > size[e] / 2)
#define SETTLED (leader != NOBODY && committed == last)

#ifdef COUNT_MARGIN
#define FAULTS(e) (size[e] / 2)
#else
#define FAULTS(e) ((size[e] - 1) / 2)
#endif

#define VOTES_FOR(i, e) (!HAS(faulty, i) && log[i] <= e)
#define SHOWS_BETTER(i, e) (log[i] > e)
#define IS_AT(i, e) (log[i] == e)
#define MAY_START(e) \
    (e > 0 && !(THOSE(SHOWS_BETTER, e) & WITNESSES(e)) && COUNT(THOSE(IS_AT, 0) & WITNESSES(e)) <= FAULTS(e))

#ifdef WIPES
#define MAY_FAIL(i) true
#define OLD(e)
#else
#define MAY_FAIL(i) (COUNT(faulty | BIT(i)) <= promised)
#define OLD(e) :: d_step { MAY_FAIL(me) && e < log[me] && HOLDS(log[me], e) -> fail(me, e) }
#endif

#define APPEND(voting) \
    size[last + 1] = (voting); last++; \
    holds[last] = holds[log[leader]] | BIT(last - 1); log[leader] = last; acks = BIT(leader)

inline take(i, e) {
    log[i] = e; faulty = faulty & ~BIT(i)
}

inline fail(i, e) {
    log[i] = e; faulty = faulty | BIT(i);
    leader = (leader == i -> NOBODY : leader);
    acks = (leader == NOBODY -> 0 : acks)
}

/* A cold start from node j's log, which is the best among j and that log's witnesses. */
#define FROM(j) \
    :: d_step { MAY_START(log[j]) && HAS(VOTERS(log[j]), me) -> \
        assert(HOLDS(log[j], committed)); \
        take(me, log[j]); leader = NOBODY; acks = 0 }

proctype node(byte me) {
end:
    do
    FROM(0) FROM(1) FROM(2) FROM(3) FROM(4)
    OLD(1) OLD(2) OLD(3) OLD(4)
    :: d_step { MAY_FAIL(me) -> fail(me, 0) }
    :: d_step { !HAS(faulty, me) && HAS(VOTERS(log[me]), me) && IS_QUORUM(THOSE(VOTES_FOR, log[me]), log[me]) ->
        assert(HOLDS(log[me], committed));
        if
        :: last < ENTRIES -> leader = me; APPEND(size[log[me]])
        :: else
        fi }
    :: d_step { leader != NOBODY && (SETTLED || (!HAS(faulty, me) && log[me] > 0)) ->
        take(me, last); acks = acks | BIT(me);
        if
        :: IS_QUORUM(acks, last) -> assert(HOLDS(last, committed)); committed = last; acks = 0
        :: committed == last -> acks = 0
        :: else
        fi }
    od
}

#define MAY_CHANGE (SETTLED && last < ENTRIES)
#define CAUGHT_UP(m) ((THOSE(IS_AT, last) & ~faulty & (m)) == (m))

#ifdef KEEP_PROMISE
#define MAY_SHRINK MAY_CHANGE
#else
#define MAY_SHRINK (MAY_CHANGE && promised == 1)
#endif

#ifdef PROMISE_AT_COMMIT
#define MAY_PROMISE SETTLED
#else
#define MAY_PROMISE (SETTLED && CAUGHT_UP(31))
#endif

proctype changes() {
end:
    do
    :: d_step { MAY_CHANGE && size[last] == 3 && CAUGHT_UP(24) -> APPEND(4) }
#ifdef BOTH_AT_ONCE
    :: d_step { MAY_CHANGE && size[last] == 3 && CAUGHT_UP(24) -> APPEND(5) }
#endif
    :: d_step { MAY_CHANGE && size[last] == 4 && CAUGHT_UP(16) -> APPEND(5) }
    :: d_step { MAY_PROMISE && size[last] == 5 -> promised = 2 }
    :: d_step { SETTLED -> promised = 1 }
    :: d_step { MAY_SHRINK && size[last] > 3 && leader != size[last] - 1 -> APPEND(size[last] - 1) }
    od
}

init {
    atomic {
        holds[1] = 1; size[1] = FIRST; log[0] = 1; log[1] = 1; log[2] = 1; log[3] = 1; log[4] = 1;
        run node(0); run node(1); run node(2); run node(3); run node(4); run changes()
    }
}
