# irreversible-statement-unchecked: a statement that its parameter rules out commits

## How it showed

A tester of the clients found it. An irreversible statement was given `2.0` for an integer. The workflow committed, its order stood, and the statement was parked as refused. The same statement as a bufferable one failed at the call.

## Cause

The gateway had the database vet only the steps of a workflow's own SQL transaction.

## Fix

An irreversible statement's parameters are vetted at the call too. Those with a placeholder or `{@key}` are passed over. So is a statement that the server cannot describe yet, since an earlier one may make its table.

## Tests

`TestAnIrreversibleStatementsParametersAreCheckedAtTheCall` in internal/node, and `TestAnIrreversibleStatementIsVettedAsFarAsItIsKnown` in pgdriver. Nobody else has yet tried to break the fix.

## Cost

Such a call takes its turn after its workflow's earlier calls, and asks the database unless its values plainly fit. If the database is silent, the call waits for a quarter of its `timeout`, and is then accepted unchecked.
A label that an earlier statement of the same workflow would add to an enum is refused; add it in an earlier workflow.

## The attempt to break it

A tester only read the change, and did not try it on a running cluster. While a database is silent, the waits of a workflow's irreversible statements add up, and can outlast a short deadline.
