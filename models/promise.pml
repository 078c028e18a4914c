/* Promise, call, apply (I44 to I47), and the phases of a row that is both promised and recounted (P25).
 *
 * Two workflows each take a unit of stock, insert a shipment that refers to a customer, credit the revenue in a second
 * database, and book. Their shipments may have one key. Beside them run another program, an ordinary workflow, and a sweep of
 * orphaned holds. A pass through the lane is one step in both databases (joint.pml), and the call is made at most once (I20).
 * With -DSTOP a lane stops after a first pass, so that the log never learns whether that was applied.
 * With -DPHASES there are instead endless streams of promises and of recounts on one row, and neither may starve. */
#include "common.h"

mtype:mutant = {
  CORRECT,
  CALL_FIRST,        /* The call is sent before the promise is logged. */
  NO_RELEASE,        /* A revoked promise aborts at once. */
  GIVE_UP_IN_DOUBT,  /* A revocation ends a promise whose call has no answer. */
  CALL_AFTER_STOP,   /* A promise from a stopped lane is taken for made. */
  RELEASE_BY_AMOUNT, /* A release subtracts its amount, whether or not it has a pin. */
  SWEEP_ALL,         /* The sweep drops the pins of open promises too. */
  NO_GUARD,          /* The table has no check that keeps held units. */
  NO_PIN,            /* A credit pins nothing. */
  NO_PARENT_PIN,     /* A late insert refers to a row that its promise does not share. */
  CEILING,           /* A credit is promised on a column that has an upper bound. */
  SECOND_UNIQUE,     /* The shipments have a unique index without their key. */
  OTHER_INSERTER,    /* Another program inserts under the workflows' keys. */
  REFUSE_ON_HELD,    /* A take that fits only without the holds is refused. */
  WRITES_PASS,       /* A blind write follows a promise in its lane, as it would any other intent. */
  RECOUNT_PASSES,    /* So does a recount that leaves the held units. */
  REFUSAL_PASSES,    /* So does a check that a promised credit would turn from no to yes. */
  NO_PHASE,          /* New promises pass a recount that waits. */
  ENDLESS_PHASE      /* Every recount holds up new promises, and not only one that has waited for a promise. */
};
bit I44_AllOrNothing = 1, I44_NothingStaysHeld = 1, I45_ApplyFits = 1, I46_NoFalseRefusal = 1, I46_NoEarlyCall = 1, I47_HeldIsPinned = 1;

#ifndef STOP
#define STOP 0
#endif

#ifndef PHASES
mtype:stage = { NEW, PROMISING, CALLING, APPLYING, RELEASING, COMMITTED, ABORTED };
mtype:stage stage[2] = NEW;                        /* the log */
bit revoked[2], key[2];
byte qty, held; bit pin[2], row[2], customer = 1;  /* the inventory */
byte revenue; bit account = 1;                     /* the ledger */
bit sent[2], booked[2];                            /* the carrier */

#define open(w)     (stage[w] != NEW && stage[w] != COMMITTED && stage[w] != ABORTED)
#define locked(k)   (open(0) && key[0] == k || open(1) && key[1] == k)
#define pinned      (pin[0] || pin[1])
#define callIsOut   (open(0) && booked[0] || open(1) && booked[1])
#define mayInsert(w) (customer && !row[key[w]] && !(mutant(SECOND_UNIQUE) && row[1 - key[w]]))
#define mayCredit   (account && !(mutant(CEILING) && revenue == 1))
#define fits(w)     (mayInsert(w) && mayCredit)

inline drop(w) {
  when(pin[w] || mutant(RELEASE_BY_AMOUNT)) require(I47_HeldIsPinned, pin[w]); held--; pin[w] = 0 done
}

proctype carrier(byte w) { atomic { if :: booked[w] = 1 :: skip fi; sent[w] = 0 } }
proctype revoke(byte w) { revoked[w] = 1 }

proctype workflow(byte w) {
  bit accepted;
  atomic { !locked(key[w]) -> stage[w] = PROMISING; when(mutant(CALL_FIRST)) booked[w] = 1 done }
  atomic { /* The first pass. With qty == held > 0 it is busy, and comes again. */
    if
    :: fits(w) && qty > held -> pin[w] = 1; held++; accepted = 1
    :: !fits(w) || qty == 0
    :: mutant(REFUSE_ON_HELD) && qty == held -> require(I46_NoFalseRefusal, qty == 0)
    :: STOP
    fi }
  atomic { /* Its verdict, or an operator's word, reaches the log. */
    if
    :: STOP -> stage[w] = (mutant(CALL_AFTER_STOP) -> CALLING : RELEASING)
    :: accepted && !revoked[w] -> stage[w] = CALLING
    :: accepted && revoked[w] -> stage[w] = (mutant(NO_RELEASE) -> ABORTED : RELEASING)
    :: !accepted -> stage[w] = ABORTED
    fi;
    when(stage[w] == CALLING) sent[w] = 1; run carrier(w) done }
  if
  :: atomic { stage[w] == CALLING && !sent[w] -> stage[w] = (booked[w] -> APPLYING : RELEASING) }
  :: atomic { stage[w] == CALLING && revoked[w] && mutant(GIVE_UP_IN_DOUBT) -> stage[w] = RELEASING }
  :: stage[w] != CALLING
  fi;
  if /* The second pass, and then its verdict, which gives the epoch. */
  :: atomic { stage[w] == APPLYING -> drop(w); require(I45_ApplyFits, fits(w) && qty > held); qty--; revenue++; row[key[w]] = 1 }
     stage[w] = COMMITTED
  :: atomic { stage[w] == RELEASING -> drop(w) }
     stage[w] = ABORTED
  :: stage[w] == ABORTED
  fi
}

proctype sweep(byte w) { atomic { when(pin[w] && (!open(w) && STOP || mutant(SWEEP_ALL))) drop(w) done } }

proctype other() {
  atomic {
    if
    :: qty > held || mutant(NO_GUARD) && qty > 0 -> qty--
    :: mayCredit -> revenue++
    :: !pinned -> qty = 0 /* deletes the row */
    :: !pinned || mutant(NO_PIN) -> account = 0
    :: (!pinned || mutant(NO_PARENT_PIN)) && !row[0] && !row[1] -> customer = 0
    :: mutant(OTHER_INSERTER) -> row[0] = 1
    :: skip
    fi }
}

proctype ordinary() {
  if
  :: skip; atomic { if :: qty > held -> qty-- :: qty == 0 fi }
  :: skip; atomic { !locked(0) || mutant(WRITES_PASS) -> row[0] = customer }
  :: skip; atomic { !open(0) && !open(1) || mutant(RECOUNT_PASSES) && held <= 1 -> require(I46_NoEarlyCall, !callIsOut); qty = 1 }
  :: skip; atomic { !open(0) && !open(1) || revenue > 0 || mutant(REFUSAL_PASSES) -> require(I46_NoEarlyCall, revenue > 0 || !callIsOut) }
  fi
}

init {
  atomic {
    if :: qty = 1 :: qty = 2 :: qty = 3 fi;
    if :: key[1] = 0 :: key[1] = 1 fi;
    run other(); run ordinary(); run sweep(0); run revoke(0); run revoke(1); run workflow(0); run workflow(1) }
  timeout;
  require(I44_AllOrNothing, booked[0] == (stage[0] == COMMITTED) && booked[1] == (stage[1] == COMMITTED));
  require(I44_NothingStaysHeld, held == 0 && !pinned)
}

#else
/* WATCH is the kind of seal, 0 for a promise and 1 for a recount, of which one must get its turn again and again. */
byte promised, waiting;
bit served;
ltl P25_NobodyStarves { []<> served }
inline serve(kind) { when(WATCH == kind) served = 1; served = 0 done }

active [2] proctype promise() {
  do
  :: atomic { waiting == 0 || mutant(NO_PHASE) -> promised++ }
     serve(0);
     promised--
  od
}

active [2] proctype recount() {
  bit waits;
  do
  :: atomic { waits = (promised > 0 || mutant(ENDLESS_PHASE)); waiting = waiting + waits }
     atomic { !waits || promised == 0 -> waiting = waiting - waits; waits = 0 }
     serve(1)
  od
}
#endif
