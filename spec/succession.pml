/*
 * The restart rule while voters change (core.consensus.ColdStart, Members, Restart and Seats).
 *
 * Nodes 0 to 2 are the first voters. Spare 3 replaces voter 1, and spare 4 then replaces voter 2, through a vacant seat or
 * through an overlap. Any node may lag for as long as it likes. One disk at a time is old or empty, on any node, until that
 * node has caught up or stored a roster. With WIPES, any number are empty, and the log may stop but must not go back.
 *
 * A log is its last entry. Entries are numbered as they are written, which is Raft's order of logs, and form a tree.
 *
 * Left out, since restart.pml has them: two leaders at a time, and answers that take time. A voter gets its own seat back in
 * one step.
 *
 * pass: -DENTRIES=6
 * pass: -DENTRIES=5 -DWIPES
 * fail: -DENTRIES=6 -DSKIP_LEARNER
 * fail: -DENTRIES=6 -DSKIP_VACANT
 * fail: -DENTRIES=6 -DNO_ROSTER
 * fail: -DENTRIES=6 -DSWAP_AT_ONCE
 * fail: -DENTRIES=5 -DWIPES -DCOPY_ANY_LOG
 */
#define N 5
#define NOBODY 7
#define BIT(i) (1 << (i))
#define HAS(m, i) ((m) >> (i) & 1)
#define COUNT(m) (HAS(m, 0) + HAS(m, 1) + HAS(m, 2) + HAS(m, 3) + HAS(m, 4))
#define THOSE(P, e) (P(0, e) | P(1, e) << 1 | P(2, e) << 2 | P(3, e) << 3 | P(4, e) << 4)

/* By entry: the entries in its log, and its members as sets of nodes. Entry 0 is no log at all. */
byte holds[ENTRIES + 1], seats[ENTRIES + 1], vacant[ENTRIES + 1], learner[ENTRIES + 1];
byte log[N], roster[N];
byte last = 1, committed = 1;
byte leader = 0, acks;
byte faulty;

#define HOLDS(e, other) HAS(holds[e], (other) - 1)
#define OVERLAPS(e) (COUNT(seats[e]) == 4)
#define IS_QUORUM(m, e) (COUNT((m) & seats[e]) >= 2 + OVERLAPS(e))
#define NAMED(e) (seats[e] | vacant[e] | learner[e])
#define LEAVING (HAS(NAMED(last), 1) -> BIT(1) : BIT(2))
#define SPARE (LEAVING << 2)
#define SETTLED (leader != NOBODY && committed == last)

#ifdef SKIP_LEARNER
#define WITNESSES(e) (seats[e] | vacant[e])
#elif defined(SKIP_VACANT)
#define WITNESSES(e) (seats[e] | (vacant[e] -> learner[e] : 0))
#else
#define WITNESSES(e) (seats[e] | vacant[e] | (vacant[e] -> learner[e] : 0))
#endif

#define RUNS(i) (!HAS(faulty, i) && !roster[i])
#define VOTES_FOR(i, e) (RUNS(i) && log[i] <= e)
#define SHOWS_BETTER(i, e) (log[i] > e || roster[i] > e)
#define HAS_LOST(i, e) ((log[i] == 0 || roster[i] > log[i]) && (roster[i] == 0 || HAS(seats[e] | vacant[e], i)))
#define IS_AT(i, e) (log[i] == e)
#define MAY_START(e) \
    (e > 0 && !(THOSE(SHOWS_BETTER, e) & WITNESSES(e)) && COUNT(THOSE(HAS_LOST, e) & WITNESSES(e)) <= 1)

#ifdef WIPES
#define MAY_FAIL(i) true
#else
#define MAY_FAIL(i) (!(faulty & ~BIT(i)))
#endif

#define APPEND(s, v, l) \
    seats[last + 1] = (s); vacant[last + 1] = (v); learner[last + 1] = (l); last++; \
    holds[last] = holds[log[leader]] | BIT(last - 1); log[leader] = last; acks = BIT(leader)

inline take(i, e) {
    log[i] = e; roster[i] = 0; faulty = faulty & ~BIT(i)
}

inline fail(i, e) {
    log[i] = e; roster[i] = 0; faulty = faulty | BIT(i);
    leader = (leader == i -> NOBODY : leader);
    acks = (leader == NOBODY -> 0 : acks)
}

#ifdef WIPES
#define OLD(e)
#else
#define OLD(e) :: d_step { MAY_FAIL(me) && e < log[me] && HOLDS(log[me], e) -> fail(me, e) }
#endif

#ifdef COPY_ANY_LOG
#define COPY(j) :: d_step { log[me] == 0 && log[j] > 0 -> log[me] = log[j] }
#else
#define COPY(j)
#endif

/* A cold start from node j's log, which is the best among j and that log's witnesses. */
#define FROM(j) COPY(j) \
    :: d_step { MAY_START(log[j]) && HAS(seats[log[j]], me) -> \
        assert(HOLDS(log[j], committed)); \
        take(me, log[j]); leader = NOBODY; acks = 0 }

proctype node(byte me) {
end:
    do
    FROM(0) FROM(1) FROM(2) FROM(3) FROM(4)
    OLD(1) OLD(2) OLD(3) OLD(4) OLD(5)
    :: d_step { MAY_FAIL(me) -> fail(me, 0) }
    :: d_step { RUNS(me) && HAS(seats[log[me]], me) && IS_QUORUM(THOSE(VOTES_FOR, log[me]), log[me]) ->
        assert(HOLDS(log[me], committed));
        if
        :: last < ENTRIES -> leader = me; APPEND(seats[log[me]], vacant[log[me]], learner[log[me]])
        :: else
        fi }
    :: d_step { leader != NOBODY && HAS(seats[last] | learner[last], me) && (SETTLED || (RUNS(me) && log[me] > 0)) ->
        take(me, last); acks = acks | BIT(me);
        if
        :: IS_QUORUM(acks, last) -> assert(HOLDS(last, committed)); committed = last; acks = 0
        :: committed == last -> acks = 0
        :: else
        fi }
    :: d_step { SETTLED && !HAS(NAMED(last), me) && HAS(faulty, me) ->
#ifndef NO_ROSTER
        roster[me] = last;
#endif
        faulty = faulty & ~BIT(me) }
    od
}

#define MAY_CHANGE (SETTLED && last < ENTRIES)
#define CAUGHT_UP (learner[last] & THOSE(IS_AT, last) & ~faulty)
#define STAYS (BIT(leader) != LEAVING)

proctype changes() {
end:
    do
    :: d_step { MAY_CHANGE && !learner[last] && !OVERLAPS(last) && (NAMED(last) & LEAVING) ->
        APPEND(seats[last], vacant[last], SPARE) }
    :: d_step { MAY_CHANGE && CAUGHT_UP && !vacant[last] && STAYS -> APPEND(seats[last] & ~LEAVING, LEAVING, SPARE) }
    :: d_step { MAY_CHANGE && CAUGHT_UP && vacant[last] -> APPEND(seats[last] | SPARE, 0, 0) }
#ifdef SWAP_AT_ONCE
    :: d_step { MAY_CHANGE && CAUGHT_UP && !vacant[last] && STAYS -> APPEND(seats[last] & ~LEAVING | SPARE, 0, 0) }
#endif
    :: d_step { MAY_CHANGE && CAUGHT_UP && !vacant[last] -> APPEND(seats[last] | SPARE, 0, 0) }
    :: d_step { MAY_CHANGE && OVERLAPS(last) && STAYS -> APPEND(seats[last] & ~LEAVING, 0, 0) }
    :: d_step { MAY_CHANGE && OVERLAPS(last) && BIT(leader) != SPARE -> APPEND(seats[last] & ~SPARE, 0, 0) }
    od
}

init {
    atomic {
        holds[1] = 1; seats[1] = 7; log[0] = 1; log[1] = 1; log[2] = 1;
        run node(0); run node(1); run node(2); run node(3); run node(4); run changes()
    }
}
