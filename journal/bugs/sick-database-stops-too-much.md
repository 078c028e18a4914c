# sick-database-stops-too-much: four events stopped workflows that they need not have

**Fixed,** at level 6. Found by models that played situations from other projects' bug reports, and a shop's. [sick-databases](../sick-databases.md) has the options.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| one order after the ledger's death stopped the inventory | its seal chose the dead database's empty lane | such a lane takes no intent that holds up another database | `ailing_lane_takes_no_joint_intent` |
| under a limit of 20 connections nothing ever committed | reads took every session, and kept it | a refusal halves every gateway's reads | `field/connection_limit.py`, `TestAGatewayThatIsNeverRefusedMakesRoomBehindAPooler` |
| orders that came during a restore were parked | a missing key or table was a refusal | during a restore it is an outage | `TestAReadIsNotRefusedWhileADumpIsBeingRestored` |
| a report had open orders undone as deadlocks | its claims kept out the orders that it waited for | it claims again behind them | `reader_stands_back_from_a_deadlock` |

In these cases `sluice why` and `sluice status` named no cause, or a wrong one: `field/why_names_the_cause.py`.
