/*
 * Repairing a closed segment and deleting surplus copies (core.catalog.Copies, core.repair.CopyManager and Repairer).
 *
 * Three brokers and f = 1. The root suspects brokers rightly or wrongly, and orders repairs at any time. A report of a
 * new copy may arrive at any later time, and so may the answer that allows a deletion. A broker may lose its disk
 * whenever the catalog shows f+1 copies and knows of all restarts. A copy that the catalog counts must exist, and the
 * segment must never be gone.
 *
 * pass:
 * fail: -DNO_INVENTORY
 * fail: -DNO_TURNS
 * fail: -DNO_CLAIM
 * fail: -DOLD_INCARNATION
 */
#define N 3
#define ALL 7
#define ME (1 << _pid)
#define COUNT(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1))

/* All of these are sets of brokers. */
byte has = 3;
byte listed = 3;
byte up = ALL;
byte inventoried = ALL;
byte restarted; /* and the root does not know yet */

#define COUNTING (listed & up & inventoried)
#define WHOLE (COUNT(COUNTING) >= 2)
#define JOINED (up & ~restarted & ME)

mtype = { none, sent, overtaken, stale };

/* The root takes a command of this broker, so any earlier one that is still under way is out of turn. */
#define TAKE_TURN report = (report == sent -> overtaken : report)

#if defined(NO_TURNS)
#define ACCEPTED (report == sent || report == overtaken)
#elif defined(OLD_INCARNATION)
#define ACCEPTED (report == sent || report == stale)
#else
#define ACCEPTED (report == sent)
#endif

#ifdef NO_CLAIM
#define UNCLAIMED true
#else
#define UNCLAIMED (!mayDelete)
#endif

/* A new copy pushes out a holder that is worth no more than any other. It is itself left out if none is worth less. */
#define WORTH(m) ((up & (m)) == 0 -> 0 : ((inventoried & (m)) == 0 -> 2 : 3))
#define DROP(m) \
    :: (listed & m) && WORTH(m) <= WORTH(ALL & ~m & ~ME) && WORTH(m) < WORTH(ME) -> listed = (listed | ME) & ~m

active [N] proctype broker() {
    mtype report = none;
    bool mayDelete;
end:
    do
    /* A repair copies from anyone who has the bytes, or finds them here. */
    :: d_step { JOINED && has != 0 && report == none && UNCLAIMED -> has = has | ME; report = sent }
    :: atomic { ACCEPTED && (up & ME) ->
        report = none;
        if
        :: (listed & ME) || COUNT(listed) < 2 -> listed = listed | ME
        :: else ->
            if
            DROP(1) DROP(2) DROP(4)
            :: else
            fi
        fi }
    :: d_step { report != none -> report = none }
    :: d_step { JOINED && (has & ME) && !(listed & ME) && WHOLE -> TAKE_TURN; mayDelete = true }
    :: d_step { mayDelete -> mayDelete = false; has = has & ~ME }
    :: d_step { mayDelete -> mayDelete = false }
    :: d_step { JOINED && !(inventoried & ME) ->
        TAKE_TURN;
#ifndef NO_INVENTORY
        listed = listed & (has | ~ME);
#endif
        inventoried = inventoried | ME }
    :: d_step { WHOLE && restarted == 0 -> has = has & ~ME; restarted = ME; mayDelete = false }
    :: d_step { (up & ME) -> up = up & ~ME }
    :: d_step { !JOINED ->
        up = up | ME; inventoried = inventoried & ~ME; restarted = restarted & ~ME;
        report = (report == none -> none : stale) }
    od
}

active proctype promises() {
end:
    atomic { has == 0 || (COUNTING & ~restarted & ~has) != 0 -> assert(false) }
}
