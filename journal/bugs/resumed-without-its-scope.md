# resumed-without-its-scope: a workflow did not claim its scope again after a pause

## How it showed

A tester suspected it from the code, and a script then showed it. A workflow with a scope paused, and was answered. A workflow that began after it had resumed then committed on that scope first.
Nothing was lost, since every seal is validated.

## Cause

A pause gives up the scope, and a Begin claimed one only for an attempt that had no timestamp yet.

## Fix

From protocol level 3, a Begin with a scope that adopts an attempt with no claims gives it a new timestamp, and claims the scope. The old timestamp would not do, since younger attempts may have passed the gate meanwhile.

## Tests

The script `resumed_workflow_claims_its_scope_again`.

## Cost

A change of rule, behind level 3. A resumed workflow with a scope queues behind those that came during its pause.

## The attempt to break it

60 submitted workflows with one scope, 15 at a time, each charged, paused up to twice and added one to the same record, and the leader was killed once. All committed, each saw a different value, and there were 60 charges and no refund. The order in which they got the scope was not checked.
