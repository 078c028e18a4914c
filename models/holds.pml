/* Holds that expire and are never renewed (I28). Three workflows each hold one of SEATS places, seal, and buy. With RIVAL, other
 * programs buy what is free. Time is in ticks. The venue serves one request at a time, each within TIMEOUT ticks, and its
 * outages last for OUTAGE ticks in all.
 *
 * A seal is admitted only if every owed purchase and its own fit in what is left of its hold, with ALLOWANCE to spare.
 * Purchases go in commit order. One whose hold is gone asks for one new hold at its turn, after the old one must have run out.
 * It leaves out unanswered requests, deciders, homes and restores, which the simulator has. */
#include "common.h"

mtype:mutant = {
  CORRECT,
  NO_ADMISSION, /* I28: a seal passes on any hold in the first half of its lifetime, whatever the backlog. */
  EAGER_RESCUE, /* I28: a new hold is asked for as soon as the old one cannot be counted on. */
  NOT_OWED      /* I28: Sluice's own workflows take seats while a purchase has no hold. */
};
bit I28_NotParked = 1, I28_LiveHold = 1, I28_NotOversold = 1;

#ifndef OUTAGE
#define OUTAGE 2
#endif
#ifndef RIVAL
#define RIVAL 1
#endif
#define N 3
#define SEATS 3
#define LIFE 8
#define TIMEOUT 2
#define ALLOWANCE 2
#define SKEW 1 /* The venue keeps a hold for LIFE to LIFE + SKEW ticks. */

mtype = { IDLE, HELD, OWED, BOUGHT, ABORTED, PARKED };
mtype state[N] = IDLE;
byte left[N]; /* For how long Sluice counts on the hold. */
byte over[N]; /* Until it must have run out. */
byte live[N]; /* For how long the venue really keeps it. */
byte queue[N], queued, sold, busy, outage = OUTAGE;

#define FREE (sold + (live[0] > 0) + (live[1] > 0) + (live[2] > 0) < SEATS)
#define HEAD queue[0]
#define LAPSED(i) (state[i] == OWED && left[i] == 0)
#define FITS(i) (left[i] > (mutant(NO_ADMISSION) -> LIFE / 2 : (queued + 1) * TIMEOUT + ALLOWANCE))
#define WAITING (queued > 0 && left[HEAD] == 0 && over[HEAD] > 0)
#define MAY_ASK (left[HEAD] == 0 && (over[HEAD] == 0 || mutant(EAGER_RESCUE)))
/* A new hold waits while a purchase is owed, or is made before that purchase commits. The model allows more than both. */
#define OPEN (mutant(NOT_OWED) || !LAPSED(0) && !LAPSED(1) && !LAPSED(2))

inline down(x) { x = (x > 0 -> x - 1 : 0) }
inline age(i) { down(left[i]); down(over[i]); down(live[i]) }
inline tick() { age(0); age(1); age(2) }
inline hold(i) { left[i] = LIFE; over[i] = LIFE + SKEW; if :: live[i] = LIFE :: live[i] = LIFE + SKEW fi }
inline begin(i) { hold(i); state[i] = HELD }
inline seal(i) { state[i] = OWED; queue[queued] = i; queued++ }
inline quit(i) { state[i] = ABORTED; live[i] = 0; left[i] = 0; over[i] = 0 }
inline finish(how) {
  state[HEAD] = how; left[HEAD] = 0; over[HEAD] = 0;
  queue[0] = queue[1]; queue[1] = queue[2]; queue[2] = 0; queued--; busy = 0
}

active proctype world() {
end:
  do
  :: atomic { state[0] == IDLE && FREE && OPEN -> begin(0) }
  :: atomic { state[1] == IDLE && FREE && OPEN -> begin(1) }
  :: atomic { state[2] == IDLE && FREE && OPEN -> begin(2) }
  :: atomic { state[0] == HELD && FITS(0) -> seal(0) }
  :: atomic { state[1] == HELD && FITS(1) -> seal(1) }
  :: atomic { state[2] == HELD && FITS(2) -> seal(2) }
  :: atomic { state[0] == HELD -> quit(0) }
  :: atomic { state[1] == HELD -> quit(1) }
  :: atomic { state[2] == HELD -> quit(2) }
  :: atomic { RIVAL && FREE -> sold++ }
  :: atomic { sold == 0 && state[0] == IDLE && state[1] == IDLE && state[2] == IDLE -> sold = 1 } /* A smaller hall. */
  :: atomic { queued == 0 || WAITING -> tick() }
  :: atomic { queued > 0 && busy < TIMEOUT -> busy++; tick() }
  :: atomic { queued > 0 && outage > 0 -> outage--; tick() }
  :: atomic { queued > 0 && left[HEAD] > 0 ->
       require(I28_LiveHold, live[HEAD] > 0);
       live[HEAD] = 0; sold++;
       require(I28_NotOversold, sold <= SEATS);
       finish(BOUGHT) }
  :: atomic { queued > 0 && MAY_ASK ->
       if
       :: live[HEAD] > 0 -> left[HEAD] = LIFE; over[HEAD] = LIFE + SKEW /* The venue repeats the old hold, and does not extend it. */
       :: FREE -> hold(HEAD)
       :: else -> require(I28_NotParked, OUTAGE > ALLOWANCE && RIVAL); finish(PARKED)
       fi;
       busy = 0 }
  od
}
