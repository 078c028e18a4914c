# What `give-up` lets go

## The problem

`give-up` meant "it did not take effect, and never will: let what follows it go". Both halves were too much for one word.

- **A wrong mail.** In a trial as a freight shipper, a carrier under `may_refuse` refused a booking. The application refunded the customer, and gave
  the booking up. That released the mail behind it, so the customer read "is refunded" and then "is booked". No command could drop the mail.
- **Two charges.** A submitted workflow charged and aborted, and its refund was refused. Once an operator gave the refund up, the submission ran again and
  charged again. The manual told operators to cancel the submission first. But the only reason to give up a refund is that the charge stands.
- **A check that failed open,** found by reading. `owedThrough` searches the outbox before a change of configuration, unless over 200,000 effects are owed. It then
  refused the change only if the tool's present service was owed something. For a tool that had been moved by force, it skipped the search and reported that nothing was owed.

## Followers

| option | why not |
| --- | --- |
| drop them by default | a second mail need not depend on the first, and I19 drops nothing without an operator's word |
| always park them | a run with five effects needs five decisions, and each appears only after the last |
| a field `followers` beside `GIVE_UP` | a node of the last release ignores a field that it does not know. It would send the mail, and report success to an operator who had asked to drop it |
| **two new actions, and a plain `GIVE_UP` is refused** | chosen. An old node refuses an action that it does not know |

The word is kept on the effect that is given up. A follower of the same workflow inherits "dropped", ends unsent at its turn, and passes that on. Since it ends as any
effect that was not made, its hold is undone by the code that did so already. The word crosses homes in `FINISHED` and `RELEASE`.

The orderer can ask for the word only where it sees a follower, which is a held call's successor. A write's followers may be in another home. To mark every write at
its commit was considered, and is not needed: those followers were parked already (I27), so the operator is asked then. The flags work there too.
A successor that the orderer has not heard of is parked in the same way.

## A call that may stand

Giving up a reversible call in doubt, or an undo, now leaves a row for the workflow id and the service. While it is there, the id's reversible and held calls to that
service abort the attempt, and a submission is parked. `sluice submissions retry` removes the row. Otherwise it lasts for `outcome_memory`, as the id does.

- To park only the submission would leave out a caller that retries the id itself.
- To fail the id for good would lose a submission whose charge the operator has refunded by hand.
- To refuse every service would also stop the mail with which such a workflow might apologize.

The undo of a hold that has run out is exempt, as is one that `late_undo` has parked, whose reason tells the operator to give it up only if the hold is gone.

## Tests

New: the scripts `followers_of_a_booking_that_is_given_up`, `home_drops_followers`, `refund_is_given_up` and
`charge_in_doubt_is_given_up`; `TestTheConsoleAsksWhatBecomesOfFollowers`; `TestAMovedToolKeepsItsResourcesBehindABacklogThatIsTooLongToSearch`.
`level3_give_up` shows the old behaviour. Each rule has a mutant that brings its bug back.

Changed:

| test | how |
| --- | --- |
| script `parked_effects` | its plain give-up is refused, and it then says to send the followers |
| script `wait_for_a_parked_refund_ends` | an operator retries the workflow before its next charge |
| the operators of the scripts' last step, of the simulator and of the outside check | they send followers, and retry a workflow whose call they know not to stand |

## The attempt to break it

**A lost refund.** A workflow charged two cards and aborted, and the newer refund was refused. `give-up --drop-followers` then dropped the older refund too, since that followed it and had the same workflow.
Nothing was parked or owed, and both charges stood. The flag is now refused for a reversible call or an undo, whose only followers are undos (`undos_are_not_dropped_as_followers`).
To ignore it there would have told the operator that the followers were dropped.

The rest held, on real processes. Twelve workflows each had two purchases and two mails, and the first purchase was refused: with and without a home, and with and without a restore, and with a kill after the operator's word.
A plain give-up was refused. No dropped effect was sent. Each of their holds was undone once, or after a restore was parked in doubt. Followers that were to be sent went in order, or after a restore were withheld as any other.
