/*
 * Pins, and a group's commit in a transaction (core.catalog.Pins, core.shard.Transactions, core.group.PendingCommits).
 *
 * With -DPINS, two transactions stage a batch each in one segment, which closes at any time. Plain batches move the log's end, trims
 * move its start, and a broker deletes its copy by its own note of the mark, however old that is. A recovery aborts what is open. A batch
 * must have its bytes while it is staged, and from its commit until a trim passes its position.
 *
 * Otherwise, members take turns at one slot with two inputs. Each reads at the group's position, has the group hold a commit, and asks
 * its transactor's shard to decide. A member may stop at any step and be dropped, and every message may come late and more than once.
 * Each input must be in the output once, and the group's position must agree with the output whenever nothing is pending.
 *
 * A step of a shard stands for a granted slice. takeover.pml shows that nothing else is ever said.
 *
 * pass: -DPINS
 * fail: -DPINS -DREAL_MARK_AT_CLOSE
 * fail: -DPINS -DFIRST_UNPIN
 * fail: -DPINS -DMARK_OF_STAGING
 * fail: -DPINS -DPIN_CLOSED
 * fail: -DPINS -DOPEN_AFTER_RECOVERY
 * pass:
 * fail: -DHAND_OVER_PENDING
 * fail: -DASK_WITHOUT_ABORT
 * fail: -DFORGET_UNSETTLED
 * fail: -DLATE_PREPARE
 * fail: -DANY_NUMBER
 */
#ifdef PINS
#define PINNED 99

mtype = { idle, open, committed, aborted };

bool closed, gone, deleted;
byte end, start, pins, realMark, mark;
byte note = PINNED; /* the broker's, which deletes nothing until it has asked */
mtype state[2] = idle;
byte position[2];

#ifdef PIN_CLOSED
#define MAY_STAGE (!gone)
#else
#define MAY_STAGE (!closed)
#endif

inline release() {
    if
    :: closed -> mark = realMark
    :: else
    fi
}

inline unpin() {
    pins = (pins > 0 -> pins - 1 : 0);
#ifdef FIRST_UNPIN
    release()
#else
    if
    :: pins == 0 -> release()
    :: else
    fi
#endif
}

#define NEEDS(t) (state[t] == open || (state[t] == committed && position[t] >= start))

active [2] proctype transaction() {
end_idle:
    d_step { MAY_STAGE -> state[_pid] = open; pins++; mark = (closed -> PINNED : mark) };
end_open:
    if
    :: d_step { state[_pid] == open ->
        state[_pid] = committed; position[_pid] = end;
#ifndef MARK_OF_STAGING
        realMark = end;
#endif
        end++; unpin() }
    :: d_step { state[_pid] == open -> state[_pid] = aborted; unpin() }
    fi
}

active proctype rootAndBroker() {
end_loop:
    do
    :: d_step { end < 3 && !closed -> realMark = end; end++ }
    :: d_step { end < 3 -> end++ }
    :: d_step { !closed ->
        closed = true;
#ifdef REAL_MARK_AT_CLOSE
        mark = realMark
#else
        mark = (pins > 0 -> PINNED : realMark)
#endif
    }
    :: d_step { start < end -> start++ }
    :: d_step { closed && !gone && mark < start -> gone = true }
    :: d_step { closed && !gone && note != mark -> note = mark }
    :: d_step { !deleted && (gone || note < start) -> deleted = true }
    :: d_step { pins > 0 ->
        pins = 0; release();
#ifndef OPEN_AFTER_RECOVERY
        state[0] = (state[0] == open -> aborted : state[0]);
        state[1] = (state[1] == open -> aborted : state[1])
#endif
    }
    :: d_step { (gone || deleted) && (NEEDS(0) || NEEDS(1)) -> assert(false) }
    od
}

#else

#define INPUTS 2
#define NONE 255
/* Transaction t is number t % 2 of member t / 2, which has a transactor of its own. */
#define MEMBER(t) (t / 2)
#define NUMBER(t) (t % 2)

byte owner, groupPosition, output;
byte pending = NONE;
byte sequence[2]; /* of each member's last step that the group has taken */
byte input[4];
bool prepareSent[4], prepared[4], commitSent[4], answered[4], applySent[4], applied[4], toldAborted[4], toldCommitted[4];

/* The transactors. */
byte number[2];
byte last[2] = NONE;
bool isAborted[2], unsettled[2];

#define UNDECIDED(t) (!isAborted[MEMBER(t)] && number[MEMBER(t)] == NUMBER(t))

#ifdef LATE_PREPARE
#define IS_NEW(t) true
#else
#define IS_NEW(t) (NUMBER(t) + 1 > sequence[MEMBER(t)])
#endif

#ifdef FORGET_UNSETTLED
#define ANSWERS(t) true
#define MAY_COMMIT(t) true
#else
#define ANSWERS(t) (!unsettled[MEMBER(t)])
#define MAY_COMMIT(t) (!unsettled[MEMBER(t)])
#endif

#ifdef ANY_NUMBER
#define IS_MEANT(t) (!isAborted[MEMBER(t)] && number[MEMBER(t)] < 2)
#else
#define IS_MEANT(t) UNDECIDED(t)
#endif

/* Sent flags never fall, so each request can arrive again at any time. */
active [4] proctype transaction() {
    byte t = _pid;
end_loop:
    do
    /* The member reads where the group is, or goes on after its own commit. */
    :: d_step { !prepareSent[t] && NUMBER(t) == 0 && owner == MEMBER(t) && groupPosition < INPUTS ->
        input[t] = groupPosition; prepareSent[t] = true }
    :: d_step { !prepareSent[t] && NUMBER(t) == 1 && answered[t - NUMBER(t)] && input[t - NUMBER(t)] + 1 < INPUTS ->
        input[t] = input[t - 1] + 1; prepareSent[t] = true }
    :: d_step { prepareSent[t] && owner == MEMBER(t) && pending == NONE && IS_NEW(t) ->
        pending = t; sequence[MEMBER(t)] = NUMBER(t) + 1; prepared[t] = true }
    :: d_step { prepared[t] && !commitSent[t] -> commitSent[t] = true }
#ifdef FORGET_UNSETTLED
    /* A transaction without a group follows. */
    :: d_step { answered[t] && last[MEMBER(t)] == t -> last[MEMBER(t)] = NONE }
#endif
    :: d_step { commitSent[t] && IS_MEANT(t) && MAY_COMMIT(t) ->
        assert(input[t] == output);
        output++; number[MEMBER(t)]++; last[MEMBER(t)] = t; unsettled[MEMBER(t)] = true; applySent[t] = true }
    :: d_step { last[MEMBER(t)] == t && ANSWERS(t) && !answered[t] -> answered[t] = true }
    /* A timeout, an admin, or the program itself. */
    :: d_step { prepareSent[t] && UNDECIDED(t) -> isAborted[MEMBER(t)] = true }
    /* The group hears of the commit, and the transactor hears that it has. */
    :: d_step { applySent[t] ->
        if
        :: pending == t -> groupPosition = input[t] + 1; pending = NONE
        :: else
        fi;
        applied[t] = true }
    :: d_step { applied[t] && last[MEMBER(t)] == t -> unsettled[MEMBER(t)] = false }
    /* The group asks, and wants a decision. The answer may come at any later time. */
    :: d_step { prepared[t] ->
#ifndef ASK_WITHOUT_ABORT
        isAborted[MEMBER(t)] = isAborted[MEMBER(t)] || UNDECIDED(t);
#endif
        toldCommitted[t] = toldCommitted[t] || last[MEMBER(t)] == t;
        toldAborted[t] = toldAborted[t] || last[MEMBER(t)] != t }
    :: d_step { pending == t && toldCommitted[t] -> groupPosition = input[t] + 1; pending = NONE }
    :: d_step { pending == t && toldAborted[t] -> pending = NONE }
    od
}

active proctype group() {
end_loop:
    do
#ifdef HAND_OVER_PENDING
    :: d_step { owner == 0 -> owner = 1 }
#else
    :: d_step { owner == 0 && pending == NONE -> owner = 1 }
#endif
    :: d_step { pending == NONE && groupPosition != output -> assert(false) }
    od
}
#endif
