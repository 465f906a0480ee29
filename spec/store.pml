/*
 * One copy in a disk's log (core.store.LogHead, CopyTable, Evacuator, ExtentPool, FolderScan).
 *
 * Sets of records are bits, and a block of the copy's file holds two records. An extent has places for two commits and a footer,
 * and all four commits of two extents may be in flight, as many as a head allows. A commit may be another segment's. Any write may fail.
 * The process or the power may go at any time and any number of times, in a start too.
 * A power cut leaves each write that is not durable whole, missing, torn or garbled, and may undo a change of names.
 * Whenever the store runs, each confirmed record must be right in the place that it is read from.
 *
 * It leaves out imports, deletions, and damage to synced blocks.
 *
 * pass:
 * fail: -DANSWER_OUT_OF_ORDER
 * fail: -DGO_ON_AFTER_FAILURE
 * fail: -DSHARE_BLOCKS
 * fail: -DKEEP_KEY
 * fail: -DKEY_UNSYNCED
 * fail: -DAPPEND_AFTER_START
 * fail: -DSTART_UNSYNCED
 * fail: -DEARLY_FOOTER
 * fail: -DNO_CARRY
 * fail: -DCARRY_UNCHECKED
 * fail: -DEARLY_CUT
 * fail: -DFILE_UNSYNCED
 * fail: -DNAME_UNSYNCED
 */
#define RECORDS 4
#define EXTENTS 2
#define PLACES 3
#define FOOTER 2
#define NONE EXTENTS

#define BELOW(n) ((1 << (n)) - 1)
/* The blocks that some records touch, and those that they fill. */
#define TOUCHED(set) ((set) | ((set) & 5) << 1 | ((set) & 10) >> 1)
#define FILLED(set) TOUCHED((set) & (set) >> 1 & 5)
#define LOWEST(set) ((set) & -(set))
#define AT(e, p) place[(e) * PLACES + (p)]

mtype = { spare, renamed, filling, closed, running, down, scanned };

typedef Place {
    /* On the medium: the records that its header names, and those that are right. */
    byte claimed, right;
    /* Whether that header passes under the extent's key, and under the key that a power cut may bring back. */
    bool passes, passedBefore;
    /* A write that is not durable: all its records, and those among them that its header's checksum covers. */
    bool unsynced;
    byte written, checked;
    bool unanswered, failed
};

Place place[EXTENTS * PLACES];
mtype state[EXTENTS] = spare;
bool nameUnsynced[EXTENTS];
byte span[EXTENTS];

/* The copy's file: what is right in the page cache and on the medium, and the dirty blocks. */
byte cached, stored, dirty;
bool fileNamed;

mtype process = running;
byte head = NONE, next, taken, confirmed;
bool ended, foundAtStart, sealed, hasEntry;
byte moveFrom = NONE, moving, moveStep;
bool movesAll;

/* Scratch, which is zero between steps. */
byte i, j, got, found;

/* What a read of a place gives. */
#define PASSES(p) (place[p].unsynced || place[p].passes)
#define CLAIMED(p) (place[p].unsynced -> place[p].written : (place[p].passes -> place[p].claimed : 0))
#define RIGHT(p) (place[p].unsynced -> place[p].written : place[p].right)

inline check() {
    got = cached;
    for (i : 0 .. EXTENTS - 1) {
        got = got & ~span[i] | span[i] & (RIGHT(i * PLACES) | RIGHT(i * PLACES + 1))
    };
    assert((confirmed & ~got) == 0);
    got = 0; i = 0
}

inline land(p, rightOnes) {
    place[p].claimed = place[p].written; place[p].right = rightOnes; place[p].passes = true; place[p].passedBefore = false;
    place[p].unsynced = false
}

inline garble(p) {
    place[p].claimed = 0; place[p].right = 0; place[p].passes = false; place[p].passedBefore = false
}

inline tear(p) {
    if
    :: !place[p].unsynced
    :: place[p].unsynced ->
        if
        :: skip
        :: land(p, place[p].written)
        /* The new header with a wrong body, and the old header with a wrong body. */
        :: land(p, place[p].checked)
        :: place[p].right = 0
        :: garble(p)
#ifdef SHARE_BLOCKS
        :: (p) % PLACES == 1 -> place[(p) - (p) % PLACES].right = 0
#endif
        fi;
        place[p].unsynced = false
    fi
}

inline forget(p) {
    place[p].unanswered = false; place[p].failed = false;
    if
    :: !place[p].unsynced -> place[p].written = 0; place[p].checked = 0
    :: else
    fi
}

/* CopyTable.addSpan: the spans before it end where it starts. */
inline cutBefore(e, records) {
    for (j : 0 .. EXTENTS - 1) {
        span[j] = (j != e && records -> span[j] & (LOWEST(records) - 1) : span[j])
    };
    j = 0
}

inline commit(e, count) {
#ifndef NO_CARRY
    AT(e, next).written = (hasEntry || ended -> 0 : BELOW(taken) & ~FILLED(BELOW(taken)));
#endif
#ifndef CARRY_UNCHECKED
    AT(e, next).checked = AT(e, next).written;
#endif
    AT(e, next).written = AT(e, next).written | BELOW(taken + count) & ~BELOW(taken);
#ifdef EARLY_CUT
    cutBefore(e, AT(e, next).written);
    span[e] = span[e] | AT(e, next).written;
#endif
    hasEntry = hasEntry || AT(e, next).written;
    AT(e, next).unsynced = true; AT(e, next).unanswered = true;
    taken = taken + count; next++
}

inline answer(e, p) {
    if
    :: AT(e, p).failed ->
#ifndef GO_ON_AFTER_FAILURE
        ended = true;
        head = (head == e -> NONE : head);
#endif
        skip
    :: !AT(e, p).failed && !ended && AT(e, p).written ->
        cutBefore(e, AT(e, p).written);
        span[e] = span[e] | AT(e, p).written;
        confirmed = confirmed | AT(e, p).written | LOWEST(AT(e, p).written) - 1
    :: else
    fi;
    keeps[e] = keeps[e] && !AT(e, p).failed;
    indexed[e] = indexed[e] | AT(e, p).written;
    forget((e) * PLACES + (p));
    check()
}

/* Whether an extent may get a footer, what that would say, and which extent has the earliest commit in flight. */
bool keeps[EXTENTS];
byte indexed[EXTENTS];
bit earlier;

#define WAITING(e) (AT(e, 0).unanswered + AT(e, 1).unanswered)
#define DONE(e, p) (AT(e, p).unanswered && !AT(e, p).unsynced)
#ifdef ANSWER_OUT_OF_ORDER
#define IS_FIRST(e, p) true
#else
#define IS_FIRST(e, p) ((e == earlier || !WAITING(earlier)) && (p == 0 || !AT(e, 0).unanswered))
#endif

active [EXTENTS] proctype extent() {
#define e _pid
end:
    do
    :: d_step { process == running && head == NONE && state[e] == spare ->
            head = e; next = 0; hasEntry = false; state[e] = filling; keeps[e] = true; earlier = 1 - e }
#ifdef APPEND_AFTER_START
    :: d_step { process == running && head == NONE && foundAtStart && state[e] == closed && !PASSES(e * PLACES) ->
            head = e; next = 0; state[e] = filling }
#endif
    :: atomic { head == e && next < FOOTER ->
            if
            :: d_step { AT(e, next).unsynced = true; AT(e, next).unanswered = true; next++ }
            :: d_step { !ended -> commit(e, 0) }
            :: d_step { !ended && taken + 1 <= RECORDS -> commit(e, 1) }
            :: d_step { !ended && taken + 2 <= RECORDS -> commit(e, 2) }
            fi }
    :: d_step { head == e && next > 0 -> head = NONE; next = 0; hasEntry = false }
    :: d_step { DONE(e, 0) && IS_FIRST(e, 0) -> answer(e, 0) }
    :: d_step { DONE(e, 1) && IS_FIRST(e, 1) -> answer(e, 1) }
#ifdef EARLY_FOOTER
    :: d_step { state[e] == filling && head != e && keeps[e] ->
            indexed[e] = indexed[e] | AT(e, 0).written | AT(e, 1).written;
#else
    :: d_step { state[e] == filling && head != e && keeps[e] && !WAITING(e) ->
#endif
            AT(e, FOOTER).written = indexed[e]; AT(e, FOOTER).checked = indexed[e];
            AT(e, FOOTER).unsynced = true; AT(e, FOOTER).unanswered = true; keeps[e] = false }
    :: d_step { state[e] == filling && head != e && !WAITING(e) && !AT(e, FOOTER).unsynced ->
            state[e] = closed; keeps[e] = false; indexed[e] = 0; forget(e * PLACES + FOOTER) }

    /* The evacuator's pass begins. CopyTable.movesFrom. */
    :: d_step { process == running && state[e] == closed && span[e] && moveFrom == NONE && (sealed || !foundAtStart) ->
#ifdef NO_CARRY
            moving = span[e];
#else
            moving = (ended && span[e] > confirmed / 2 -> span[e] : FILLED(span[e]));
#endif
            moveFrom = e; movesAll = ended; cached = cached | moving; dirty = dirty | TOUCHED(moving) }

    /* The pool. A second rename before a sync is taken to make the first durable. */
    :: d_step { process == running && state[e] == closed && !span[e] && moveFrom != e ->
#ifndef KEEP_KEY
            for (i : e * PLACES .. e * PLACES + FOOTER) {
                place[i].passedBefore = place[i].passes; place[i].passes = false
            };
            nameUnsynced[e] = true;
#endif
            state[e] = renamed; i = 0 }
    :: d_step { state[e] == renamed ->
#if !defined(KEY_UNSYNCED) && !defined(KEEP_KEY)
            for (i : e * PLACES .. e * PLACES + FOOTER) { garble(i) };
            nameUnsynced[e] = false;
#endif
            state[e] = spare; i = 0 }
    od
#undef e
}

active [EXTENTS * PLACES] proctype write() {
#define p (_pid - EXTENTS)
end:
    do
    :: atomic { place[p].unanswered && place[p].unsynced ->
            if
            :: land(p, place[p].written)
            :: tear(p); place[p].failed = true
            fi }
    od
#undef p
}

active proctype keeper() {
end:
    do
    :: d_step { moveFrom != NONE && moveStep == 0 ->
#ifndef FILE_UNSYNCED
            stored = stored & ~dirty | cached & dirty; dirty = 0;
#endif
            moveStep++ }
    :: d_step { moveStep == 1 ->
#ifndef NAME_UNSYNCED
            fileNamed = true;
#endif
            span[moveFrom] = (movesAll -> 0 : span[moveFrom] & ~moving);
            moveFrom = NONE; moving = 0; moveStep = 0; movesAll = false; check() }
    /* The segment has closed. Its length may be below what this replica confirmed. */
    :: d_step { process == running && !sealed && confirmed && moveFrom == NONE && ended && foundAtStart -> confirmed = confirmed / 2 }
    :: d_step { process == running && !sealed && moveFrom == NONE ->
            ended = true; sealed = true;
            for (i : 0 .. EXTENTS - 1) { span[i] = span[i] & confirmed };
            check() }
    od
}

inline undoRename(e) {
    if
    :: nameUnsynced[e] -> AT(e, 0).passes = AT(e, 0).passedBefore; AT(e, 1).passes = AT(e, 1).passedBefore;
        AT(e, FOOTER).passes = AT(e, FOOTER).passedBefore
    :: skip
    fi;
    nameUnsynced[e] = false
}

/* FolderScan.collectSpans drops the start of a stretch that begins inside a block. */
inline scan(e) {
    found = (PASSES(e * PLACES + FOOTER) -> CLAIMED(e * PLACES + FOOTER) : CLAIMED(e * PLACES) | CLAIMED(e * PLACES + 1));
#ifndef NO_CARRY
    found = found & ~(LOWEST(found) & 10);
#endif
    span[e] = found
}

active proctype world() {
    do
    :: d_step { process != down ->
            process = down; head = NONE; next = 0; taken = 0; hasEntry = false; earlier = 0;
            ended = true; foundAtStart = true; sealed = false;
            moveFrom = NONE; moving = 0; moveStep = 0; movesAll = false;
            for (i : 0 .. EXTENTS - 1) { span[i] = 0; state[i] = closed; keeps[i] = false; indexed[i] = 0 };
            for (i : 0 .. EXTENTS * PLACES - 1) { forget(i) };
            i = 0 }
    /* The power goes too. */
    :: atomic { process == down ->
            tear(0); tear(1); tear(2); tear(3); tear(4); tear(5);
            undoRename(0); undoRename(1);
            d_step {
                for (i : 0 .. EXTENTS * PLACES - 1) {
                    forget(i); place[i].passedBefore = false;
                    if
                    :: !place[i].passes -> garble(i)
                    :: else
                    fi
                };
                stored = (fileNamed -> stored & ~dirty : 0); cached = stored; dirty = 0; i = 0 } }
    /* A start. FolderScan.addSpans takes the spans in the order of their starts, and skips one that adds nothing. */
    :: d_step { process == down ->
            scan(0); scan(1);
            i = (LOWEST(span[0]) == LOWEST(span[1]) -> span[0] > span[1] : LOWEST(span[0]) > LOWEST(span[1]));
            span[1 - i] = (span[1 - i] & ~span[i] -> span[1 - i] : 0);
            cutBefore(1 - i, span[1 - i]);
            process = scanned; i = 0; found = 0 }
    :: d_step { process == scanned ->
#ifndef START_UNSYNCED
            for (i : 0 .. EXTENTS * PLACES - 1) {
                if
                :: place[i].unsynced -> land(i, place[i].written); forget(i)
                :: else
                fi
            };
#endif
            process = running; check() }
    od
}
