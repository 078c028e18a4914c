# The configuration is replicated state

The cluster stores the text of `sluice.toml` with a version. There is one version in force, a seal commits only if it names that one, and a change
of a tool's terms is refused while anything is owed through the tool. No round trip or log command was added to a workflow: a seal, a posting and an
effect each carry one more number.

## The problem

Each gateway read its own file, and the last to join set the cluster's settings. An audit reproduced three wrong answers from that.

- A staging gateway's short `outcome_memory` outlived it, and 10 of 10 reruns charged and mailed twice.
- The guard on tool changes compared a file with the last joiner's, so it protected only the first gateway that restarted. After `dedupe` went from `none` to `key`, 10 of 10 unanswered mails were duplicated.
- During a rollout, a gateway with the old file committed without the approval that the new file asked for.

## What was chosen, and what was not

Only the chosen design was built. The others were rejected on paper.

| question | chosen | rejected |
| --- | --- | --- |
| what is stored | the unexpanded text, and the few settings that replicas need | a schema of its fields, which every new key would have to join |
| effects of an old version | refuse to change their terms, or park them | keep each old version and deliver through it. A service that moved could then never be given its new address, and mixing old tools with new services has cases, such as a removed `lookup`, that need the refusal anyway |
| open workflows | the seal is sent back, and the gateway binds the same calls to the new version | abort them, which at Tidewater is 20,000 workflows for each change |
| which keys are terms | all of a tool's but a few | a list of those that matter. The old list had the tier, the service and `dedupe`, and missed `order`, `resources` and the request |
| a gateway's own file | any version that the cluster has had | only the present one, which keeps a gateway from restarting after every change; or any at all, which hides an edit that was never applied |

The check for owed effects runs in the state machine, so nothing can commit between it and the change. It reads the outbox on every replica, which is why it is
refused above 200,000 effects. That bound is a guess, and was not measured.

## What the first draft missed

- A collection can be changed with nothing owed while the log still remembers its values, which would then be read in place of the new table's. That is refused too.
- A gateway that cannot use a version must stop, but if it takes its process with it, a variable that two machines lack costs the cluster its majority.
  So the replica goes on. `TestAGatewayThatLacksAVariableStopsServingAndItsReplicaGoesOn` has that case.

## What an audit of it found

Each was reproduced, and only the chosen fix was built.

- The request named the version that it replaced, but the command read that version just before sending, so it guarded milliseconds. One operator's edit silently
  removed another's `approval`. A copy now names its version in its first line. A required flag was rejected, because a script would fill it in as the command did.
- A raised `key_lifetime` had a forgotten key resent. Making it a term was rejected, since a busy service could then never change it. The cluster keeps each earlier value instead.
- `--strand` left a collection's remembered values to be read, and a receipt from a gateway that was behind let a workflow commit on the old table's value.
  The first are now dropped, and a receipt names the version that it was read under.

The simulator does not change the configuration. `TestChangesUnderLoadFailNoWorkflowAndRepeatNoEffect` does, six times under eight workers, and
`TestChangesThatRaceWithCrashesUnderLoadTakeEffectOnceAndRepeatNoEffect` adds a tool three times while the leader is killed. Neither changes the terms of a tool in use.
