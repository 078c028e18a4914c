/* Two workflows overwrite one row, and one adds to it. A repair may get the value that the lane's intents will leave (I55).
 *
 * The database may refuse any intent, and another program writes the row once. A run may call a service, a model or its caller
 * with what it has read. Its worker may move to another gateway, which knows only the receipt. Values are told apart by bits. */
#include "common.h"

mtype:mutant = {
  CORRECT,
  UNFENCED,          /* A run that has a pending value may call out. */
  RECEIPT_UNMARKED,  /* The receipt does not say that the run is fenced. */
  LOG_VALIDATES,     /* The database does not check a chained read again. */
  DECLINE_UNCHECKED, /* A run that declines on a pending value ends at once. */
  REFUSAL_ENDS,      /* The database's refusal of a fenced run is told to its caller. */
  REMEMBERED         /* The next repair's changes are about the fenced run. */
};
bit I25_Serial = 1, I55_NothingAbortedLeaves = 1;

#define ADDER 3
#define SLOTS 6
mtype:verdict = { ACCEPTED, STALE, REFUSED };
byte row, hint, issued, decided, taken;
bool existed[32];
byte who[SLOTS], saw[SLOTS], left[SLOTS];
mtype:verdict result[SLOTS];
bit chained[SLOTS], declines[SLOTS], outsiderDone;

#define after(value, n) (declines[n] -> value : value | 1 << who[n])
#define shows(value) require(I55_NothingAbortedLeaves, existed[value])

/* What the intents that have no verdict in the log will leave. It passes over an overwrite that has read another value. */
inline pending(into, i) {
  into = hint;
  for (i : taken .. issued - 1) { when(who[i] == ADDER || saw[i] == into) into = after(into, i) done };
  i = 0
}

inline decide(verdict) { result[decided] = verdict; left[decided] = row; decided++ }

active proctype Database() {
end: do
  :: d_step { decided < issued && (who[decided] == ADDER || saw[decided] == row || mutant(LOG_VALIDATES) && chained[decided]) ->
       require(I25_Serial, who[decided] == ADDER || saw[decided] == row);
       row = after(row, decided); existed[row] = 1; decide(ACCEPTED) }
  :: d_step { decided < issued && who[decided] != ADDER && saw[decided] != row -> decide(STALE) }
  :: d_step { decided < issued -> decide(REFUSED) } /* perhaps by another database, which has not checked the read */
  :: d_step { !outsiderDone -> outsiderDone = 1; row = row | 1 << 4; existed[row] = 1 }
  :: d_step { taken < decided -> hint = left[taken]; left[taken] = 0; saw[taken] = 0; who[taken] = 0; chained[taken] = 0; declines[taken] = 0; taken++ } /* the log takes a verdict */
  od
}

active proctype Adder() { d_step { who[issued] = ADDER; issued++ } }

proctype Workflow(byte me) {
  byte value, original, mine, i, runs; bit fenced, isPending, leftFence;
again:
end: runs < 2 && (!leftFence || taken == issued) ->
  d_step {
    when(!isPending || mutant(REMEMBERED)) original = value done;
    runs++; pending(value, i); isPending = taken < issued; fenced = isPending
  };
  do
  :: d_step { fenced && mutant(RECEIPT_UNMARKED) -> fenced = 0 } /* the worker moves */
  :: fenced -> leftFence = 1; goto again
  :: d_step { !fenced || mutant(UNFENCED) -> shows(value); shows(original) }; break /* it calls out */
  :: d_step { mutant(DECLINE_UNCHECKED) -> shows(value) }; goto ended
  :: break
  od; skip;
  atomic {
    mine = issued; who[mine] = me; saw[mine] = value; chained[mine] = isPending;
    if :: me == 1 -> declines[mine] = 1 :: skip fi;
    issued++
  };
  taken > mine;
  if
  :: result[mine] == ACCEPTED || result[mine] == REFUSED && (!isPending || mutant(REFUSAL_ENDS)) -> shows(value) /* its caller is told */
  :: else -> result[mine] = 0; mine = 0; goto again
  fi;
ended: skip
}

init { atomic { existed[0] = 1; run Workflow(0); run Workflow(1) } }
