/* A promise that has both forms (I53, I54). It reads that an account is open, inserts an order early, and takes stock late, in another database.
 *
 * Two relays may each prepare it and apply it, and either may be paused anywhere for any time. Beside them run a sweep, a program that
 * locks the account and closes it unless the order and the take are both there, and a migration that queues for a table of the read and
 * of the take. With -DRELEASE an operator may also roll the prepared transactions back. promise.pml has what keeps the take possible.
 * With -DWRITES_ACCOUNT the early write changes the account too, so it has the only lock on that, and the take has an apply of its own, which goes first. */
#include "common.h"

mtype:mutant = {
  CORRECT,
  READS_END_FIRST,   /* The read lock ends with the early write. */
  NO_READ_LOCK,      /* The account is only looked at. */
  OWN_LOCK,          /* The read lock covers the row that is written late. */
  NO_BREAKER,        /* Nobody cancels the migration that waits for the read lock, and for which the take waits. */
  NO_RECEIPT,        /* Nothing shows that the early write has committed. */
  NO_FLOOR,          /* A receipt is forgotten without a trace. */
  RELAY_ROLLS_BACK,  /* A relay whose verdict comes too late rolls back what is prepared. */
  SWEEP_ALL,         /* The sweep does not ask the log. */
  NO_LANE_RECEIPT,   /* The lane makes an early write that is gone without its receipt. */
  GONE_UNCHECKED,    /* It makes that without checking the read. */
  LATE_GOES_LAST,    /* The early write commits first though it has the only lock. */
  LATE_ALONE         /* The take is made though the early write is gone. */
};
bit I53_AllOrNothing = 1, I53_Once = 1, I53_ReadHolds = 1, I53_NothingStaysLocked = 1, I54_OpenIsPrepared = 1;

#ifndef WRITES_ACCOUNT
#define WRITES_ACCOUNT 0
#endif
#define lateFirst (WRITES_ACCOUNT && !mutant(LATE_GOES_LAST))
#ifndef RELEASE
#define RELEASE 0
#endif

mtype:stage = { PREPARING, CALLING, APPLYING, RELEASING, BROKEN, COMMITTED, ABORTED };
mtype:stage stage = PREPARING;                          /* the log */
bit open = 1, writes, reads, receipt, floor; byte orders; /* the first database */
bit taken, queued;                                      /* the second */
bit booked, released;

#define ended     (stage == COMMITTED || stage == ABORTED)
#define committed (receipt && !mutant(NO_RECEIPT))

/* The read lock is prepared first, so whoever finds the writes needs nothing else. */
inline prepare(ready) {
  if
  :: atomic { writes || committed -> ready = 1 }
  :: atomic { !writes && !committed && !open -> ready = 0 }
  :: atomic { !writes && !committed && open && !queued -> reads = (!mutant(NO_READ_LOCK) && !WRITES_ACCOUNT) }
     if
     :: atomic { ready = (open && !writes && !committed && !(floor && !mutant(NO_FLOOR))); when(ready) writes = 1 done }
     :: ready = 0
     fi
  fi
}

inline commit() { when(writes) writes = 0; receipt = 1; orders++; require(I53_Once, orders == 1) done }

proctype preparer() {
  bit ready;
end:
  prepare(ready);
  atomic {
    if
    :: stage == PREPARING -> stage = (ready -> CALLING : RELEASING)
    :: else -> when(mutant(RELAY_ROLLS_BACK)) writes = 0; reads = 0 done
    fi }
}

proctype carrier() {
end:
  atomic { stage == CALLING -> require(I54_OpenIsPrepared, writes || released); if :: booked = 1 :: skip fi }
  stage = (booked -> APPLYING : RELEASING)
}

/* This relay is paused with its apply in hand. The lane turns it away, but a COMMIT PREPARED needs no grant. */
proctype pausedApplier() { end: stage == APPLYING && (taken || !lateFirst); atomic { commit() } }

proctype releaser() { end: atomic { stage == RELEASING -> writes = 0; reads = 0; stage = ABORTED } }

/* The lane's transaction, once a relay has found the early write gone. The receipt's key makes it busy if that is back. */
inline makeAll() {
  if
  :: atomic { writes || committed -> skip }
  :: atomic { !writes && !committed && !queued && (open || mutant(GONE_UNCHECKED)) ->
       require(I53_ReadHolds, open); orders++; require(I53_Once, orders == 1); receipt = !mutant(NO_LANE_RECEIPT); taken = 1; stage = COMMITTED }
  :: atomic { !writes && !committed && !open && !mutant(GONE_UNCHECKED) -> stage = BROKEN }
  :: atomic { queued && reads && !mutant(NO_BREAKER) -> queued = 0 }
  fi
}

proctype applier() {
end:
  do
  :: stage == APPLYING && !writes && !committed && !mutant(LATE_ALONE);
endGone:
     if :: makeAll() fi
  :: atomic { stage == APPLYING && lateFirst && !taken && writes ->
       if :: queued && !mutant(NO_BREAKER) -> queued = 0 :: !queued -> require(I53_ReadHolds, open); taken = 1 fi }
  :: atomic { stage == APPLYING && (taken || !lateFirst) && (writes || committed || mutant(LATE_ALONE)) ->
       commit(); when(mutant(READS_END_FIRST)) reads = 0 done }
endBusy:
     if
     :: atomic { stage == APPLYING && !queued && !(reads && mutant(OWN_LOCK)) -> require(I53_ReadHolds, open || released); require(I53_AllOrNothing, orders == 1); taken = 1; stage = COMMITTED }
        if :: reads = 0 :: skip /* it dies */ fi
     :: atomic { stage == APPLYING && queued && reads && !mutant(NO_BREAKER) -> queued = 0 }
     fi
  od
}

proctype sweep() {
end:
  do
  :: atomic { (writes || reads) && (ended || mutant(SWEEP_ALL)) -> writes = 0; reads = 0 }
  :: atomic { ended && receipt -> receipt = 0; floor = 1 }
  od
}

proctype closer() { end: atomic { !reads && !(WRITES_ACCOUNT && writes) -> when(!taken || orders == 0) open = 0 done } }

proctype migration() { queued = 1; end: atomic { !reads && !writes || !queued -> queued = 0 } }

proctype operator() { end: atomic { RELEASE -> released = 1; writes = 0; reads = 0 } }

init {
  atomic { run preparer(); run preparer(); run carrier(); run applier(); run pausedApplier(); run releaser(); run sweep(); run closer(); run migration(); run operator() }
  timeout;
  require(I53_NothingStaysLocked, ended && !writes && !reads || stage == BROKEN && released);
  require(I53_AllOrNothing, orders == taken && taken == booked || stage == BROKEN && (!taken || lateFirst))
}
