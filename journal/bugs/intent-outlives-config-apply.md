# A workflow committed under an earlier configuration after the change had returned

## How it showed

A tester of the operator's tools found it, with real processes. A workflow waited for a deciding payment, whose bank was down. An operator added `approval` to its tools, and was told that no workflow would commit under an earlier version. The bank came back, and the workflow committed with nobody asked.

## Cause

A change sends back the seals that wait, but not the intents. An intent cannot be sent back, since its request may have taken effect.

## Fix

The change succeeds only once no intent of an earlier version is left. After five seconds it fails instead, says that the new version is in force, and names the workflows. The same file can be applied again to wait on.
Such a workflow still commits under its own version. A request that is unanswered looks the same whether or not the bank has paid, and if it has, only the commit is all or nothing.

## Tests

`TestAChangeDoesNotSucceedWhileAWorkflowMayCommitUnderTheEarlierVersion`.

## Cost

A change waits for the intents that are under way, and fails while one is stuck or parked, although it is in force. A query has a new field, which a leader of the last release ignores.

## The attempt to break it

The script was ported to apply the same file until it succeeds. The first two tries failed and named the workflow, success came once it had committed, and the next payment waited for approval. That held with a home and a leader killed during the wait, and half upgraded under a new leader. Under a leader of 1ecd375 the command still succeeds too early. See old-leader-says-nothing-may-be-owed.
