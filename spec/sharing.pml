/*
 * The hand-over between a reader's own source and a shared tail (client.read.Subscription, SharedTail, Fanout).
 *
 * The log has one message at each position, and the reader wants them all. The tail runs on its own loop, and talks to the
 * reader's through two queues. Before the reader joins, the tail's filter may pass none of the reader's messages. The reader
 * joins at any time, is evicted at any time, and the tail may fail. The application takes chunks whenever it likes, and may seek
 * back to the start, which begins a new subscription while the old one still delivers. Memory and rights are left out.
 *
 * The application gets every position once and in order, each with its message.
 *
 * pass:
 * fail: -DNO_WIDENING
 * fail: -DEARLY_HAND_OVER
 * fail: -DANY_STAY
 * fail: -DNO_TAKE_BACK
 * fail: -DANY_ROUND
 */
#define END 3
#define STAYS 2
#define NONE 255

mtype = { join, leave, admit, spread, dismiss };
chan toTail = [2 * STAYS] of { mtype, byte };
/* A kind, a stay or an end position, and a position or whether the chunk holds the reader's messages. */
chan toFanout = [3] of { mtype, byte, byte };

/* The tail's loop. */
byte tailPosition;
bool wide, member, failed;

/* The reader's loop. Its stay in the tail is 0 while it has none. */
byte next, ownPosition, stays, stay, memberPosition, earlyFirst = NONE, earlyEnd, round;
bool alone = true, admitted, earlyWhole = true;

/* The inbox, whose chunks are joined into one range, and the application. */
byte inboxRound, inboxFirst, inboxEnd, taken;

inline put(first, end) {
#ifdef ANY_ROUND
    if
    :: true ->
#else
    if
    :: round != inboxRound -> skip
    :: else ->
#endif
        assert(first == inboxEnd);
        inboxEnd = end
    fi
}

inline deliver(first, end, whole) {
    if
    :: end > next -> assert(first <= next && whole); put(next, end); next = end
    :: else -> skip
    fi
}

inline forgetEarly() {
    earlyFirst = NONE; earlyEnd = 0; earlyWhole = true
}

inline handOver() {
    if
#ifdef EARLY_HAND_OVER
    :: earlyFirst != NONE ->
#else
    :: earlyFirst <= next ->
#endif
        alone = false; deliver(earlyFirst, earlyEnd, earlyWhole); forgetEarly()
    :: else -> skip
    fi
}

inline onPart(first, end, whole) {
    if
    :: alone ->
        earlyFirst = (earlyFirst == NONE -> first : earlyFirst); earlyEnd = end; earlyWhole = earlyWhole && whole;
        handOver()
    :: else -> deliver(first, end, whole)
    fi;
    memberPosition = end
}

inline leaveTail() {
    if
    :: stay > 0 -> toTail ! leave, 0
    :: else -> skip
    fi;
    stay = 0; admitted = false; forgetEarly()
}

inline onLeftBehind() {
    leaveTail();
    if
    :: !alone && round == inboxRound ->
#ifndef NO_TAKE_BACK
        next = inboxFirst;
#endif
        inboxEnd = inboxFirst
    :: else -> skip
    fi;
    ownPosition = (alone -> ownPosition : next); alone = true
}

active proctype tail() {
    byte joiner;
end:
    do
    :: atomic { nfull(toFanout) && toTail ? [join, _] ->
        toTail ? join, joiner;
#ifndef NO_WIDENING
        wide = true;
#endif
        member = true; toFanout ! admit, joiner, tailPosition; joiner = 0 }
    :: atomic { toTail ? leave, _ -> member = false }
    :: d_step { !member && wide -> wide = false }
    /* Other members keep it going, and may be on the reader's loop. */
    :: atomic { nfull(toFanout) && tailPosition < END -> tailPosition++; toFanout ! spread, tailPosition, wide }
    /* A tail that has failed begins again wherever its next member saw the log end. */
    :: atomic { nfull(toFanout) && member && !failed ->
        failed = true; member = false; toFanout ! dismiss, 0, 0; select(tailPosition : 0 .. END) }
    od
}

active proctype reader() {
    byte a, b;
end:
    do
    :: d_step { alone && ownPosition < END -> deliver(ownPosition, ownPosition + 1, true); ownPosition++; handOver() }
    :: atomic { alone && stay == 0 && stays < STAYS -> stays++; stay = stays; toTail ! join, stay }
    :: atomic { toFanout ? admit, a, b ->
        if
#ifdef ANY_STAY
        :: stay > 0 ->
#else
        :: stay == a ->
#endif
            admitted = true; onPart(b, b, true)
        :: else -> skip
        fi;
        a = 0; b = 0 }
    :: atomic { toFanout ? spread, a, b ->
        if
        :: admitted -> onPart(memberPosition, a, b)
        :: else -> skip
        fi;
        a = 0; b = 0 }
    :: atomic { toFanout ? dismiss, _, _ ->
        if
        :: admitted -> onLeftBehind()
        :: else -> skip
        fi }
    :: atomic { admitted -> onLeftBehind() }
    /* The old subscription is closed, and the new one opened. */
    :: atomic { round != inboxRound -> leaveTail(); round = inboxRound; next = 0; ownPosition = 0; alone = true }
    od
}

active proctype application() {
end:
    do
    :: d_step { inboxFirst < inboxEnd -> assert(inboxFirst == taken); inboxFirst++; taken++ }
    :: d_step { inboxRound == 0 -> inboxRound = 1; inboxFirst = 0; inboxEnd = 0; taken = 0 }
    od
}
