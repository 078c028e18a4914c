# placeholder-beside-a-history-is-stored-as-words: a tracking number commits as words

**Fixed.** Found by a model that was asked to break the fix of [history-in-a-record-cannot-commit](history-in-a-record-cannot-commit.md).

## How it showed

One write had an agent's messages and, beside them, its answer as `tracking`. That member committed as `[result of held call 0.tracking]`. 0.3.0 refused the write.

## Cause

Once any part of a document had a placeholder's explanation, the whole document was rewritten.

## Fix

In Python and TypeScript, a placeholder becomes words only in the text that explains it, and in the other items of a list of which one message has that text. Anywhere else it stays, and the gateway refuses the write.
The innermost list around the explanation would be too narrow, since that holds one message's parts. The outermost would be too wide, for a list of orders.

## Cost

A list is all that marks a conversation. So in `[{"messages": ...}, {"tracking": ...}]` the second item still passes for a message.

## Tests

"a placeholder beside a conversation is left for the gateway to refuse" in sdk/python/tests/test_agent_values.py and sdk/typescript/test/held.test.ts.
The script is internal/lab/repro/scripts/clients/placeholder_beside_a_history_is_stored_as_words.py.
