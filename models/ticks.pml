/* A schedule's ticks (W24, W25). Two gateways each read the schedule and the leader's clocks, and log a tick at any later time, and
 * perhaps again. A tick is due at every whole time. The time of day is stepped STEPS times, and one backup may be restored.
 * Outcomes are forgotten at once. It leaves out changes of configuration, and the joining of spans, which only rules out more ticks. */
#include "common.h"

mtype:mutant = {
  CORRECT,
  ANY_REVISION, /* W24: a late tick counts. */
  NO_PAST,      /* W25: a schedule does not remember its ticks. */
  NO_LOG_CLOCK, /* W25: a tick waits only for the time of day. */
  NO_PARKING    /* W25: a tick from before a restore runs. */
};
bit W24_NoneUndone = 1, W25_Once = 1, W25_NotEarly = 1;

#define END 5
#ifndef STEPS
#define STEPS 2
#endif

byte clock, wall = 1, steps = STEPS;
byte revision = 1, set = 1, next = 2, due = 1, past, restored; /* The row. */
byte ran, runs;                                               /* In any history. */
byte counted;                                                 /* The log's clock as the last tick that counted had read it. */

active [2] proctype gateway() {
  byte sawRevision, sawWall, sawClock;
  bit hasRun;
end:
  do
  :: d_step { wall < set || (wall >= next && (clock >= due || mutant(NO_LOG_CLOCK))) ->
       sawRevision = revision; sawWall = wall; sawClock = clock; hasRun = (wall >= next) }
  :: d_step { sawRevision == revision || (sawRevision != 0 && revision < 8 && mutant(ANY_REVISION)) ->
       require(W24_NoneUndone, sawClock >= counted);
       counted = sawClock; revision++; set = sawWall; next = sawWall + 1; due = sawClock + 1;
       when(hasRun && (!has(past, sawWall) || mutant(NO_PAST)))
         add(past, sawWall);
         when(sawWall > restored || mutant(NO_PARKING))
           require(W25_Once, !has(ran, sawWall));
           add(ran, sawWall); runs++;
           require(W25_NotEarly, runs <= clock)
         done
       done }
  od
}

/* A restore trusts the time of day, so it is searched with STEPS=0. */
active proctype world() {
  byte savedSet, savedPast;
end:
  do
  :: d_step { clock < END && wall < END -> clock++; wall++ }
  :: atomic { steps > 0 -> steps--; select(wall : 1 .. END) }
  :: d_step { STEPS == 0 && savedSet == 0 -> savedSet = set; savedPast = past }
  :: d_step { savedSet != 0 && restored == 0 ->
       restored = wall; revision++; set = savedSet; next = set + 1; past = savedPast; due = clock }
  od
}
