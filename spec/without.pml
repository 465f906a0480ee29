/*
 * A cold start without voters whose processes have ended (`weft admin start-without`: core.consensus.EndedVoters and ColdStart).
 *
 * Raft is cut down to one decision, as in restart.pml. Any voter's process may end, and start again later, with its disk or
 * without. While it is down, the operator tells every voter that waits. It counts as a lost disk until it has a seat again, and at
 * most f disks are lost. With WIPES any number are, but visibly, and the log may stop but must not go back.
 *
 * With five voters and three campaigns the search is narrowed by POWER_CUT, in which the process ends and any of the
 * others restart at one moment, and all take their seats by a cold start.
 *
 * Left out, since restart.pml has them: answers that take time. Two rounds are one step here. No node's state names another
 * node, so sorting the nodes after each step merges the states that differ only in who is who.
 *
 * pass: -DN=5 -DRESTARTS=4 -DCAMPAIGNS=3 -DENDS=1 -DPOWER_CUT
 * pass: -DN=3 -DRESTARTS=4 -DCAMPAIGNS=3 -DENDS=1
 * pass: -DN=5 -DRESTARTS=4 -DCAMPAIGNS=1 -DENDS=1
 * pass: -DN=5 -DRESTARTS=3 -DCAMPAIGNS=1 -DENDS=2
 * pass: -DN=3 -DRESTARTS=4 -DCAMPAIGNS=2 -DENDS=1 -DWIPES
 * fail: -DN=5 -DRESTARTS=4 -DCAMPAIGNS=1 -DENDS=1 -DCUT_OFF
 * fail: -DN=5 -DRESTARTS=4 -DCAMPAIGNS=1 -DENDS=1 -DKEEP_WORD
 * fail: -DN=3 -DRESTARTS=4 -DCAMPAIGNS=3 -DENDS=1 -DLATE_WORD
 * fail: -DN=3 -DRESTARTS=4 -DCAMPAIGNS=3 -DENDS=1 -DSAME_TERM
 * fail: -DN=3 -DRESTARTS=4 -DCAMPAIGNS=3 -DENDS=1 -DWIPES -DUNCOUNTED
 */
#define BIT(i) (1 << (i))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#if N == 3
#define COUNT(P, x) (P(0, x) + P(1, x) + P(2, x))
#else
#define COUNT(P, x) (P(0, x) + P(1, x) + P(2, x) + P(3, x) + P(4, x))
#endif

mtype = { follower, candidate, leader, waiting, down };

typedef Node {
    mtype role = follower;
    unsigned term : 4 = 1;
    unsigned log : 4;      /* the term of its last entry */
    unsigned value : 3;    /* what that log has at the first position */
    unsigned campaign : 2; /* the one that it stands or leads in */
    unsigned gave : 4;     /* the campaigns that hold its vote or acknowledgement, which it may have forgotten */
    unsigned ended : 2;    /* which of the processes that have ended were its own */
    unsigned told : 2;     /* those of which the operator has told it */
    bit voted;
    bit lost
};

Node node[N];
short led = BIT(1); /* the terms that have had a leader */
byte decided, campaigns, restarts, ends;
byte k, m, best, highest, moved;
bool cutting; /* whether the last step was part of a power cut */

#define RUNS(i) (node[i].role != waiting && node[i].role != down)
#define GAVE(i, j) (node[i].gave >> node[j].campaign & 1)
#define FOLLOWS(i, j) (RUNS(i) && node[i].term == node[j].term && node[i].log == node[j].term)
#define SKIPS(i, set) ((node[i].ended & (set)) != 0)
#define IS_MISSING(i, set) (node[i].role == down && !SKIPS(i, set))
#define IS_FAULTY(i, also) (node[i].lost || node[i].ended != 0 && !RUNS(i) || i == also)

#ifdef WIPES
#define MAY_FAIL(i) true
#define IS_EMPTY(i) node[i].lost
#else
#define MAY_FAIL(i) (COUNT(IS_FAULTY, i) <= N / 2)
#define IS_EMPTY(i) false /* it may only be old, which nobody sees */
#endif

#ifdef UNCOUNTED
#define SHOWS_NOTHING(i, set) (IS_EMPTY(i) && !SKIPS(i, set))
#else
#define SHOWS_NOTHING(i, set) (IS_EMPTY(i) || SKIPS(i, set))
#endif

#ifdef POWER_CUT
#define MAY_RESTART(i) (RUNS(i) && restarts < RESTARTS && cutting)
#define MAY_JOIN false
#else
#define MAY_RESTART(i) (restarts < RESTARTS)
#define MAY_JOIN true
#endif

#define KEY(i) (node[i].role << 21 | node[i].term << 17 | node[i].log << 13 | node[i].value << 10 | node[i].gave << 6 \
    | node[i].ended << 4 | node[i].told << 2 | node[i].voted << 1 | node[i].lost)
#define SWAP(field) moved = node[m].field; node[m].field = node[m + 1].field; node[m + 1].field = moved

/* Ends every step. */
inline settle() {
    for (k : 0 .. N - 1) {
        for (m : 0 .. N - 1) {
            node[k].told = node[k].told | (node[k].role == waiting && node[m].role == down -> node[m].ended : 0)
        }
    }
    for (k : 1 .. N - 1) {
        for (m : 0 .. N - 1 - k) {
            if
            :: KEY(m) > KEY(m + 1) ->
                SWAP(role); SWAP(term); SWAP(log); SWAP(value); SWAP(campaign);
                SWAP(gave); SWAP(ended); SWAP(told); SWAP(voted); SWAP(lost)
            :: else
            fi
        }
    }
    k = 0; m = 0; best = 0; highest = 0; moved = 0; cutting = false
}

inline become(i, next) {
    if
    :: node[i].role == candidate || node[i].role == leader ->
        for (k : 0 .. N - 1) { node[k].gave = node[k].gave & ~BIT(node[i].campaign) }
    :: else
    fi;
    node[i].role = next;
    node[i].campaign = (next == leader -> node[i].campaign : 0)
}

inline give(i, j) {
    node[i].gave = node[i].gave | BIT(node[j].campaign); node[i].term = node[j].term; node[i].voted = 1
}

inline copy(i, j) {
    node[i].log = node[j].log; node[i].value = node[j].value
}

inline restart(i) {
    become(i, waiting);
#ifndef LATE_WORD
    node[i].told = 0;
#endif
    node[i].voted = 0
}

inline wipe(i) {
    node[i].lost = 1; node[i].term = 0; node[i].log = 0; node[i].value = 0
}

inline sit(i, j, since) {
    copy(i, j); node[i].term = since; node[i].role = follower; node[i].lost = 0;
#ifndef LATE_WORD
    node[i].told = 0
#endif
}

/* The entries that seat it are on a majority, which then refuses those who stand without them. */
inline join(i, j) {
    for (m : 0 .. N - 1) {
        if
        :: node[m].role == candidate && node[m].term > node[j].term && node[m].log <= node[j].term -> become(m, follower)
        :: else
        fi
    }
    sit(i, j, node[j].term)
}

inline coldStart(i, set) {
    best = i; highest = 0;
    for (k : 0 .. N - 1) {
        if
        :: !SKIPS(k, set) ->
            best = (node[k].log > node[best].log -> k : best);
            highest = MAX(highest, node[k].term);
#ifndef KEEP_WORD
            node[k].told = node[k].told & ~node[i].ended
#endif
        :: else
        fi
    }
#ifdef SAME_TERM
    sit(i, best, highest)
#else
    sit(i, best, highest + 1)
#endif
}

#define STEP(guard, effect) :: d_step { guard -> effect; settle() }
#ifdef POWER_CUT
#define FAULT(guard, effect) :: d_step { guard -> effect; settle(); cutting = true }
#else
#define FAULT STEP
#endif

/* What node `me` can do with node j: vote, append, or be seated. */
#define WITH(j) \
    STEP(j != me && RUNS(me) && node[j].role == candidate && node[j].log >= node[me].log && COUNT(GAVE, j) <= N / 2 \
            && node[j].term >= node[me].term + node[me].voted, \
        become(me, follower); give(me, j)) \
    STEP(j != me && RUNS(me) && node[j].role == leader && node[j].term >= node[me].term && !GAVE(me, j), \
        become(me, follower); give(me, j); copy(me, j); commit(j)) \
    STEP(MAY_JOIN && node[me].role == waiting && node[j].role == leader && node[j].term >= node[me].term \
            && COUNT(FOLLOWS, j) > N / 2, \
        join(me, j))

#define WITHOUT(set) \
    STEP(node[me].role == waiting && (node[me].told & set) == set && !SKIPS(me, set) \
            && COUNT(IS_MISSING, set) == 0 && COUNT(SHOWS_NOTHING, set) <= N / 2, \
        coldStart(me, set))

inline commit(j) {
    if
    :: COUNT(GAVE, j) > N / 2 ->
        assert(decided == 0 || decided == node[j].value); /* nothing committed is lost */
        decided = node[j].value
    :: else
    fi
}

inline lead(i) {
    assert(!(led & BIT(node[i].term))); /* one leader a term */
    led = led | BIT(node[i].term);
    become(i, leader); give(i, i);
    node[i].log = node[i].term;
    node[i].value = (node[i].value -> node[i].value : node[i].campaign + 1)
}

proctype voter(byte me) {
end:
    do
    WITH(0) WITH(1) WITH(2)
#if N == 5
    WITH(3) WITH(4)
#endif
    WITHOUT(0) WITHOUT(1)
#if ENDS == 2
    WITHOUT(2) WITHOUT(3)
#endif
    STEP(node[me].role == follower && campaigns < CAMPAIGNS,
        campaigns++; node[me].term++; node[me].role = candidate; node[me].campaign = campaigns; give(me, me))
    STEP(node[me].role == candidate && COUNT(GAVE, me) > N / 2, lead(me))
    FAULT(node[me].role != waiting && MAY_RESTART(me), restarts++; restart(me))
    FAULT(MAY_RESTART(me) && MAY_FAIL(me), restarts++; restart(me); wipe(me))
    FAULT(RUNS(me) && ends < ENDS && MAY_FAIL(me),
        restart(me); node[me].role = down; node[me].ended = node[me].ended | BIT(ends); ends++)
#ifdef CUT_OFF
    /* The voters that wait go on without one that still runs, as they also would on answers from before its end. */
    STEP(RUNS(me) && ends < ENDS && MAY_FAIL(me),
        node[me].ended = 1; node[me].lost = 1; ends++;
        for (k : 0 .. N - 1) { node[k].told = (node[k].role == waiting) }; skip)
#endif
    od
}

init {
    atomic {
        node[0].role = leader; node[0].log = 1; node[0].value = 1; node[0].gave = 1;
        for (k : 0 .. N - 1) { node[k].voted = 1; run voter(k) }
    }
}
