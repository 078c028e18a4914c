# forced-change-reorders-effects: a later effect overtook one that a forced change had parked

## How it showed

A tester of the operator's tools found it. A workflow's "add 5" was owed when an operator forced a file that added a tool `set` on the same counter, which parked it. Another workflow's "set 100" went out at once.
The operator retried the first, and the counter ended at 105. A file that renamed the tools' `order` did the same.

## Cause

An effect gets its ordering keys at its commit, and has none for its resources if every tool on them commutes with it. Later effects queue only behind their own keys.

## Fix

[The rule for a tool's resources](forced-rename-hides-a-pending-call.md) now covers its ordering keys. From protocol level 3, while anything is owed through a tool, even force cannot change or remove its `order`, or give it its first rival.

## Tests

`TestAForcedChangeDoesNotLetAnEffectOvertakeOneThatIsOwed` in internal/node.

## Cost

An operator makes such a change in two steps, which the error names. A tool may still gain an `order`, which holds for the effects that are committed afterwards.

## The attempt to break it

A tester followed the error's advice for a rival and for a renamed order. The change is refused while the effect is owed or parked, is taken after its retry, and the counter ends at 100. Withdrawing commutes_with is refused too. Dropping the tool by force still lets its successor overtake (dropped-tools-effect-is-overtaken), as at ac2fae30. The fix is better than its bug.
