/* Sleepers on the shelf, and the waker (W16). Two ids are submitted with delays, and may be put off once, as when their time of
 * day has not come. The waker plans an errand, which reads each row as it was then or as it is now, and proposes a Wake. That may
 * be lost, or logged late and twice. With RESTORE, one backup may be restored, after its history has gone on (W7).
 *
 * A sleeper's place in its line is its due time. It leaves out the pace, the bounds and unfit submissions, which the tests have. */
#include "common.h"

mtype:mutant = {
  CORRECT,
  WAKE_IS_BELIEVED,     /* W16: the state machine does not check a Wake again. */
  CURSOR_PASSES_FOUND,  /* W16: the cursor moves past what an errand has found, before that has woken. */
  ERRAND_UNDOES_REWIND, /* W16: an errand's end moves the cursor past a sleeper that was added meanwhile. */
  NO_WATERMARK,         /* W7: a restore leaves the shelf as it is. */
  PUT_OFF_FIRST         /* W7: a sleeper below the watermark may be put off to above it. */
};
bit W16_NotEarly = 1, W16_NotPassed = 1, W7_RunsOnce = 1;

#define N 2
#ifndef RESTORE
#define RESTORE 0
#endif
#define IDS (RESTORE -> 1 : N) /* A restore treats each alone. */
#define LAST 3
#define END 9

mtype = { UNKNOWN, ASLEEP, WOKEN, PARKED };
mtype state[N] = UNKNOWN, saved_state[N];
byte due[N], saved_due[N], now, saved_now;
byte put_off, ran, predating; /* Sets of ids. Only `ran` outlasts a restore. */
byte watermark;
bit backed_up, restored;

byte cursor, rewound;
bit planned;
byte plan_from, plan_now, plan_due[N]; /* END for an id that was not asleep. */
byte wake;                             /* The ids in a Wake that is on its way. */

#define least(a, b) ((a) < (b) -> (a) : (b))
#define place(i) (state[i] == ASLEEP -> due[i] : END)
#define below(i) (has(predating, i) && due[i] <= watermark)

inline shelve(i, at) {
  state[i] = ASLEEP; due[i] = at;
  cursor = least(cursor, due[i]); rewound = least(rewound, due[i])
}

inline read(i) {
  if :: seen = plan_due[i] :: seen = place(i) fi;
  when(seen >= plan_from)
    when(seen <= plan_now) add(wake, i) done;
    when(seen > plan_now || !mutant(CURSOR_PASSES_FOUND)) next = least(next, seen) done
  done;
  seen = 0; plan_due[i] = 0
}

inline apply(i) {
  when(has(wake, i) && state[i] == ASLEEP)
    if
    :: below(i) -> state[i] = PARKED
    :: else ->
      when(due[i] <= now || mutant(WAKE_IS_BELIEVED))
        require(W16_NotEarly, due[i] <= now);
        require(W7_RunsOnce, !has(ran, i));
        state[i] = WOKEN; add(ran, i)
      done
    fi
  done
}

inline restore(i) {
  state[i] = saved_state[i]; due[i] = saved_due[i];
  when(state[i] == ASLEEP && !mutant(NO_WATERMARK)) add(predating, i) done
}

active [N] proctype caller() {
end:
  do
  :: atomic { _pid < IDS && state[_pid] == UNKNOWN && !has(ran, _pid) -> if :: shelve(_pid, now + 1) :: shelve(_pid, now + 2) fi }
  :: atomic { place(_pid) <= now && !has(put_off, _pid) && (!below(_pid) || mutant(PUT_OFF_FIRST)) ->
       add(put_off, _pid); shelve(_pid, now + 1) }
  od
}

active proctype orderer() {
  byte seen, next;
end:
  do
  :: atomic { now < LAST -> now++ }
  :: atomic { !planned -> planned = 1; plan_from = cursor; plan_now = now; plan_due[0] = place(0); plan_due[1] = place(1); rewound = END }
  :: atomic { planned ->
       next = END; read(0); read(1);
       cursor = (mutant(ERRAND_UNDOES_REWIND) -> next : least(next, rewound));
       require(W16_NotPassed, cursor <= place(0) && cursor <= place(1));
       planned = 0; plan_from = 0; plan_now = 0; next = 0 }
  :: atomic { wake != 0 -> apply(0); apply(1) }
  :: atomic { wake != 0 -> wake = 0 }
  :: atomic { RESTORE && !backed_up -> backed_up = 1; saved_now = now;
       saved_state[0] = state[0]; saved_state[1] = state[1]; saved_due[0] = due[0]; saved_due[1] = due[1] }
  :: atomic { backed_up && !restored -> restored = 1; watermark = now; now = saved_now;
       restore(0); restore(1); cursor = 0; planned = 0; wake = 0 }
  od
}
