/*
 * The ceiling, the planned switch and the promotion of a standby (core.standby.Pair and CutSource).
 *
 * Each cluster is one step at a time, as its root's log makes it. A question or a cut may come late, twice or never, so a cluster that
 * is cut off or destroyed needs no case of its own. The operator promotes once at most, at any time, and either cluster if both stand by.
 * A position is a bit, and a log is the set of its positions. Detaching a standby that has not heard of it voids the promise, and is left out.
 *
 * pass: -DPOSITIONS=6 -DSWITCHES=3
 * fail: -DPOSITIONS=6 -DSWITCHES=1 -DNO_CEILING
 * fail: -DPOSITIONS=6 -DSWITCHES=1 -DCONFIRM_UNSTORED
 * fail: -DPOSITIONS=6 -DSWITCHES=1 -DKEEP_OWN_CEILING
 * fail: -DPOSITIONS=6 -DSWITCHES=1 -DCUT_THEN_STOP
 * fail: -DPOSITIONS=6 -DSWITCHES=3 -DUNNUMBERED
 */
#define WINDOW 2
#define BIT(i) (1 << (i))

mtype = {PRIMARY, STANDBY, PROMOTED, SUPERSEDED};
mtype role[2];
byte end[2], ceiling[2], switches[2], log[2];

/* Every position that any cluster has given. */
byte given;
bit promoted;

/* The last question that each cluster has sent. It stays on its way, and an old one may stay in place of a newer. */
bit asks[2], askHandsOver[2];
byte askSwitches[2], askCeiling[2];

/* The cut that each cluster is copying. */
bit copies[2], cutIsLast[2];
byte cutEnd[2], cutCeiling[2], cutSwitches[2], cutLog[2];

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#ifdef UNNUMBERED
#define IS_PARTNER(c) (role[c] == PRIMARY)
#define OWES_LAST_CUT(c) (role[c] == STANDBY && switches[c] > 0)
#else
#define IS_PARTNER(c) (role[c] == PRIMARY && switches[c] == askSwitches[1 - c])
#define OWES_LAST_CUT(c) (role[c] == STANDBY && switches[c] == askSwitches[1 - c] + 1)
#endif
#ifdef NO_CEILING
#define IS_BELOW(c) true
#else
#define IS_BELOW(c) (end[c] < ceiling[c])
#endif

inline take(c, isLast) {
  copies[1 - c] = 1;
  cutIsLast[1 - c] = isLast;
  cutEnd[1 - c] = end[c];
  cutCeiling[1 - c] = ceiling[c];
  cutSwitches[1 - c] = switches[c];
  cutLog[1 - c] = log[c]
}

inline ask(c, handsOver) {
  asks[c] = 1;
  askHandsOver[c] = handsOver;
  askSwitches[c] = switches[c];
#ifdef CONFIRM_UNSTORED
  askCeiling[c] = (copies[c] -> cutEnd[c] + WINDOW : ceiling[c])
#else
  askCeiling[c] = ceiling[c]
#endif
}

proctype cluster(bit c) {
end_:
  do
  :: d_step {
      end[c] < POSITIONS && (role[c] == PROMOTED || (role[c] == PRIMARY && IS_BELOW(c))) ->
      assert(!(given & BIT(end[c])));
      /* Without a promotion, nothing is lost and there is no hole. */
      assert(promoted || (log[c] == given && given == BIT(end[c]) - 1));
      given = given | BIT(end[c]);
      log[c] = log[c] | BIT(end[c]);
      end[c]++
    }
  :: d_step { role[c] == STANDBY -> ask(c, 0) }
  :: d_step { role[c] == STANDBY && switches[c] < SWITCHES -> ask(c, 1) }
  :: d_step {
      asks[1 - c] && IS_PARTNER(c) ->
      ceiling[c] = MAX(ceiling[c], askCeiling[1 - c]);
      if
      :: askHandsOver[1 - c] && switches[c] < SWITCHES ->
#ifdef CUT_THEN_STOP
        take(c, 1)
#else
        role[c] = STANDBY;
        ceiling[c] = end[c] + WINDOW - 1;
        switches[c]++
#endif
      :: else -> take(c, 0)
      fi
    }
  /* A smaller window lowers the primary's ceiling, and so does a hand-over, above. */
  :: d_step { role[c] == PRIMARY && ceiling[c] > end[c] -> ceiling[c]-- }
  :: d_step { asks[1 - c] && OWES_LAST_CUT(c) -> take(c, 1) }
  :: d_step {
      copies[c] ->
      copies[c] = 0;
      /* A cut answers one call of one leader term, and a change of role ends that term. */
      if
      :: role[c] == STANDBY && cutSwitches[c] >= switches[c] ->
        end[c] = cutEnd[c];
        log[c] = cutLog[c];
        switches[c] = cutSwitches[c];
        if
        :: cutIsLast[c] ->
          role[c] = PRIMARY;
#ifndef KEEP_OWN_CEILING
          ceiling[c] = cutCeiling[c]
#endif
        :: else -> ceiling[c] = MAX(MAX(ceiling[c], cutCeiling[c]), end[c] + WINDOW)
        fi
      :: else
      fi
    }
  :: d_step { role[c] == STANDBY && !promoted -> promoted = 1; role[c] = PROMOTED; end[c] = ceiling[c] }
  :: d_step { role[1 - c] == PROMOTED -> role[c] = SUPERSEDED }
  od
}

init {
  atomic {
    role[0] = PRIMARY;
    role[1] = STANDBY;
    ceiling[0] = WINDOW;
    ceiling[1] = WINDOW;
    run cluster(0);
    run cluster(1)
  }
}
