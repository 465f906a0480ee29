/*
 * A lane's journal and one copy (core.replica.Journal, JournalReplay, LocalCopies).
 *
 * Sets of records are bits. The lane commits a record to a file of the journal, gives it to the page cache, and confirms
 * it. Checkpoints and the copy manager's seal sync the copy beside it. A sync may fail and forget its pages, the kernel may write
 * any back, and the process or the power may go at any time, in a replay too. Every confirmed record must always be on the
 * medium in the copy, or in a journal file that a start would replay.
 *
 * pass:
 * fail: -DNO_CHECKPOINT
 * fail: -DRETRY_FAILED_SYNC
 * fail: -DCLEAN_AFTER_SYNC
 * fail: -DSEAL_UNSYNCED
 * fail: -DSEAL_AFTER_FAILURE
 * fail: -DEMPTY_BEFORE_SYNC
 */
#define RECORDS 3

byte confirmed, medium, pages, journal[2];
bit half;
bool fresh, checkpointing, stopped, dirty, failed, locked, sealed, closed, crashed;

#define SAFE assert((confirmed & ~(medium | (sealed -> 0 : journal[0] | journal[1]))) == 0)

/* LocalCopies.sync. It sets ok. */
inline sync() {
    atomic { !crashed && !locked -> locked = true; ok = true };
    if
    :: atomic { !crashed && dirty ->
#ifdef CLEAN_AFTER_SYNC
        skip
#else
        dirty = false
#endif
        };
        if
        :: atomic { !crashed -> medium = medium | pages; pages = 0 }
#ifdef CLEAN_AFTER_SYNC
            ; dirty = false
#endif
        :: atomic { !crashed -> pages = 0; dirty = true; failed = true; ok = false }
        fi
    :: !crashed && !dirty
    fi;
    locked = false
}

active proctype lane() {
    byte next;
end:
    do
    :: atomic { !crashed && !closed && !stopped && next < RECORDS ->
            journal[half] = (fresh -> 0 : journal[half]) | 1 << next; fresh = false; SAFE };
        atomic { !crashed -> pages = pages | 1 << next };
        atomic { !crashed -> dirty = true };
        atomic { !crashed && !closed -> confirmed = confirmed | 1 << next; next++; SAFE }
    /* A commit for another segment. */
    :: atomic { !crashed && fresh && !stopped -> journal[half] = 0; fresh = false; SAFE }
    :: atomic { !crashed && !fresh && !checkpointing -> half = 1 - half; fresh = true; checkpointing = true }
    od
}

active proctype checkpoint() {
    bool ok;
end:
    do
    :: checkpointing && !stopped ->
#ifdef NO_CHECKPOINT
        ok = true;
#else
        sync();
#endif
#ifndef RETRY_FAILED_SYNC
        ok = ok && !failed;
#endif
        atomic { stopped = !ok; checkpointing = !ok }
    od
}

active proctype keeper() {
    bool ok;
    closed = true;
end:
    do
    :: !sealed ->
#ifdef SEAL_UNSYNCED
        ok = true;
#else
        sync();
#endif
#ifndef SEAL_AFTER_FAILURE
        ok = ok && (!failed || (confirmed & ~medium) == 0);
#endif
        atomic { !crashed -> sealed = ok; SAFE }
    od
}

active proctype world() {
    bit file;
    do
    :: atomic { pages -> medium = medium | pages; pages = 0 }
    :: break
    od;
    crashed = true;
    /* Each start. The power may go before its sync, and then that start has done nothing. */
    do
    :: file = 1 - file
    :: atomic { pages = (sealed -> 0 : journal[file]) };
#ifdef EMPTY_BEFORE_SYNC
        atomic { journal[file] = 0; SAFE };
#endif
        if
        :: medium = medium | pages; atomic { journal[file] = 0; SAFE }
        :: pages = 0
        fi
    od
}
