# needless-undo-stops-a-restored-cluster: to settle an undo after a restore stopped every replica

**Fixed.** A random script found it, once its seeds began at level 5 and not at level 3.

**How it showed.** A restore parked two undos of one attempt at one service. The older had nothing to undo. An operator settled the newer, and the state machine failed on that entry, at every replica.

**Cause.** The newer undo left the outbox, and let its followers go before it left the list of undos. The older one ended at once, and looked for its neighbour in the outbox.

**Fix.** An effect can be found in that list until its followers have been let go. The order of all other steps is as it was, so this needs no level.

**Test.** Seed 48 of `TestWorkInFlightSurvivesTheSwitchAndRestores`.
