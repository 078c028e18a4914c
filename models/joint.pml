/* A lane's joint intents, in a coordinator and one participant (I40). Each batch is one intent, and there are two.
 *
 * Two relays run at once, so the first may be a zombie. A relay may give up at any step and try again, and a COMMIT or
 * a PREPARE that it has sent may land later. Any open transaction may be ended, as by a restart, and a prepared one
 * survives. A resolver, which has no grant, runs at any time: it stands for Finish, for a gateway's sweep, and for the command.
 * With -DLOSS the participant once forgets its last transaction, as when an asynchronous standby is promoted. */
#include "common.h"

mtype:mutant = {
  CORRECT,
  NO_FENCE,           /* The resolver reads the decision without the lane's row. */
  NO_TOKEN,           /* It commits a subordinate whose number is decided, by whichever try. */
  LIST_LATE,          /* It reads the decision before it lists the subordinates. */
  EARLY_PREPARE,      /* A subordinate prepares before its try has the lane's row. */
  EARLY_COMMIT,       /* The coordinator commits without the answer to PREPARE. */
  EARLY_REPORT,       /* The log takes a verdict before COMMIT PREPARED. */
  RECALL_IS_FINISHED, /* A recalled verdict awaits no participant. */
  ALONE_ACCEPTS,      /* The coordinator accepts an intent whose participant is down. */
  NO_VOTE_LOCK,       /* A try may overwrite the decision while an earlier subordinate is prepared. */
  NO_VOTE_CHECK,      /* A subordinate does not compare its vote with the decision. */
  ABSENT_IS_DONE,     /* Finish takes a subordinate that is not listed for committed. */
  VOTE_UNLOCKED       /* The resolver compares a vote that a live subordinate holds. */
};
bit I40_AllOrNothing = 1, I40_VisibleWhenLogged = 1, I40_StopsAfterLoss = 1, I40_StopsOnlyAfterLoss = 1;

#ifndef LOSS
#define LOSS 0
#endif
#define INTENTS 2
#define TRIES   3

/* By token, which is new for each try. */
byte tokens, number[TRIES + 1];
bit accepts[TRIES + 1], joined[TRIES + 1], commitSent[TRIES + 1], prepareSent[TRIES + 1], second[TRIES + 1];

/* The coordinator: who has the lane's row, what that row says, the decision's token, and the intents that it has applied. */
byte laneLock, decided, decision, inCoordinator;
bit secondGrant;
/* The participant, likewise. */
byte voteLock, vote, inParticipant;
bit prepared, lost;

#define inDoubt (prepared && voteLock == decision -> 1 << number[decision] : 0)

active proctype Servers() {
end: do
  :: d_step { laneLock && commitSent[laneLock] ->
       decided = number[laneLock]; secondGrant = second[laneLock];
       when(joined[laneLock]) decision = laneLock done;
       when(accepts[laneLock]) add(inCoordinator, decided) done;
       laneLock = 0 }
  :: d_step { voteLock && !prepared && prepareSent[voteLock] ->
       prepared = 1;
       require(I40_StopsAfterLoss, laneLock != voteLock || inParticipant == inCoordinator) }
  :: d_step { laneLock -> laneLock = 0 }
  :: d_step { voteLock && !prepared -> voteLock = 0 }
  :: d_step { LOSS && !lost && prepared -> lost = 1; prepared = 0; voteLock = 0 }
  :: d_step { LOSS && !lost && vote -> lost = 1; prepared = 0; voteLock = 0; vote = 0; inParticipant = 0 }
  :: d_step { !lost && (inParticipant | inDoubt) != inCoordinator -> require(I40_AllOrNothing, false) }
  od
}

inline endSubordinate(token, commits) {
  when(prepared && voteLock == token)
    when(commits) vote = token; add(inParticipant, number[token]) done;
    prepared = 0; voteLock = 0
  done
}

/* The log takes the verdicts up to a number, and releases their effects. */
inline conclude(through) {
  require(I40_VisibleWhenLogged, (inCoordinator & ~inParticipant & ((2 << through) - 1)) == 0)
}

active proctype Resolver() {
  byte asked, listed, seen;
end: do
  :: d_step { asked = decided; when(!mutant(LIST_LATE)) listed = (prepared -> voteLock : 0) done };
     /* The listed try had the lane's row before it prepared. So once the row is free, that try has committed or never will. */
     d_step { laneLock == 0 || mutant(NO_FENCE) -> seen = decision };
     when(mutant(LIST_LATE)) listed = (prepared -> voteLock : 0) done;
     d_step { endSubordinate(listed, (seen == listed || mutant(NO_TOKEN) && number[listed] <= decided)) };
     d_step {
       when(voteLock == 0 || mutant(VOTE_UNLOCKED))
         if
         :: number[vote] >= number[seen] || mutant(ABSENT_IS_DONE) -> conclude(asked)
         :: else -> require(I40_StopsOnlyAfterLoss, lost)
         fi
       done;
       asked = 0; listed = 0; seen = 0 }
  od
}

#define mayLockLane (laneLock == 0 && secondGrant <= successor)

proctype Relay(bit successor) {
  byte try, seen;
again:
  atomic { try = 0; seen = 0 };
end: if
  :: d_step { mutant(RECALL_IS_FINISHED) && mayLockLane -> conclude(decided) }; goto again
  :: d_step { tokens < TRIES && decided < INTENTS && mayLockLane ->
       tokens++; try = tokens; number[try] = decided + 1; second[try] = successor; seen = decision;
       when(!mutant(EARLY_PREPARE)) laneLock = try done }
  fi;
  if
  :: goto again
  :: d_step { accepts[try] = mutant(ALONE_ACCEPTS); commitSent[try] = 1 }; goto again /* busy, stale or refused, so no subordinate prepares */
  :: d_step { mutant(NO_VOTE_LOCK) && prepared -> joined[try] = 1; commitSent[try] = 1 }; goto again
  :: d_step { voteLock == 0 && (vote == seen || mutant(NO_VOTE_CHECK)) ->
       voteLock = try; accepts[try] = 1; joined[try] = 1; prepareSent[try] = 1 }
  fi;
  if :: goto again :: prepared && voteLock == try || mutant(EARLY_COMMIT) fi;
  when(mutant(EARLY_PREPARE))
    if :: goto again :: d_step { mayLockLane && decided + 1 == number[try] -> laneLock = try } fi
  done;
  if
  :: goto again
  :: d_step { endSubordinate(try, false) }; goto again /* it has sent no COMMIT, and never will */
  :: commitSent[try] = 1
  fi;
  if :: goto again :: decision == try fi;
  if
  :: skip /* the verdict awaits the participant, so the resolver concludes it */
  :: d_step { mutant(EARLY_REPORT) -> conclude(number[try]) }
  :: d_step { prepared && voteLock == try -> endSubordinate(try, true); conclude(number[try]) }
  fi;
  goto again
}

init { atomic { run Relay(0); run Relay(1) } }
