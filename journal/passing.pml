/* A design that is NOT built: passing a joint commit whose coordinator is healthy. sick-databases.md has the result.
 *
 * A writes a row in each of two databases, and mails. Its coordinator has decided, and its subordinate is still prepared in a participant that is down.
 * The log gives A its epoch now. B uses only the coordinator, and may have read A's row there, by any means. B mails, and has a statement made
 * in the participant. Then a caller, or a snapshot, looks. The coordinator may fail over, and the participant may come back without the subordinate. */
#include "../models/common.h"

mtype:mutant = {
  CORRECT,
  B_GOES_FIRST,      /* B passes while A is open. Level 4 did that. */
  UNCONFIRMED,       /* A gets its epoch before the coordinator's standbys have the decision. */
  ANSWER_AT_EPOCH,   /* A's caller is told once A has its epoch. */
  EFFECTS_AT_EPOCH,  /* A's effects leave then. */
  KEYS_DO_NOT_WAIT,  /* B's mail does not wait behind A's, though they have one ordering key. */
  STATEMENT_PASSES,  /* B's statement goes to the participant as soon as that answers. */
  SNAPSHOT_PASSES,   /* A snapshot of the participant asks only that it answers. */
  LOSS_IS_SILENT     /* A participant that lacks the subordinate counts as finished. */
};
bit SerialOrder = 1, ReleasedAfterEarlier = 1, VisibleWhenTold = 1, MailsInOrder = 1, AllOrNothing = 1, NoMailOnHalf = 1;

bit decided = 1, confirmed, rowB;         /* the coordinator, where A's row comes with the decision */
bit up, prepared = 1, half;               /* the participant */
bit epochA, epochB, finished, lost, abortedA; /* the log */
bit sawA, sameKey, mailA, mailB, statementB, told;

active proctype Coordinator() { if :: confirmed = 1 :: decided = 0 /* a standby that lacks it is promoted */ fi }

active proctype Participant() { atomic { up = 1; if :: skip :: prepared = 0 /* so is one here */ fi } }

active proctype Log() {
end:
  if
  :: atomic { confirmed || decided && mutant(UNCONFIRMED) -> epochA = 1; require(SerialOrder, !(epochB && sawA)) }
  :: atomic { !decided -> abortedA = 1 }
  fi;
endFinish:
  atomic { up ->
    if
    :: prepared -> prepared = 0; half = decided; finished = 1
    :: else -> if :: mutant(LOSS_IS_SILENT) -> finished = 1 :: else -> lost = epochA fi
    fi }
endReplay: /* which an operator may never make */
  atomic { lost -> if :: half = 1; lost = 0; finished = 1 :: skip fi }
}

active proctype A() {
end:
  do
  :: atomic { epochA && !told && (finished || mutant(ANSWER_AT_EPOCH)) -> told = 1; require(VisibleWhenTold, half) }
  :: atomic { epochA && !mailA && (finished || mutant(EFFECTS_AT_EPOCH)) -> mailA = 1; require(NoMailOnHalf, half); require(MailsInOrder, !(sameKey && mailB)) }
  od
}

/* B's commit is confirmed only with all that the coordinator has before it. */
active proctype B() {
  if :: sameKey = 1 :: skip fi;
end:
  atomic { (epochA || abortedA || mutant(B_GOES_FIRST)) && (confirmed || !decided) -> sawA = decided; rowB = 1; epochB = 1 }
endEffects:
  do
  :: atomic { !mailB && (!sameKey || !epochA || mailA || mutant(KEYS_DO_NOT_WAIT)) -> mailB = 1;
       require(ReleasedAfterEarlier, !sawA || epochA);
#ifdef STRICT /* I27 asks this of a buffered write that a run has read: no mail leaves on a commit that may yet stay half made. */
       require(NoMailOnHalf, !sawA || half)
#endif
     }
  :: atomic { !statementB && up && (finished || !epochA || mutant(STATEMENT_PASSES)) -> statementB = 1; require(SerialOrder, half || !sawA) }
  od
}

active proctype Snapshot() { end: atomic { epochB && up && (finished || !epochA || mutant(SNAPSHOT_PASSES)) -> require(SerialOrder, half || !sawA) } }

active proctype End() { timeout; require(AllOrNothing, half == decided && epochA == decided || lost) }
