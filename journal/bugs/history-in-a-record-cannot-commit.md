# history-in-a-record-cannot-commit: an agent's messages cannot be stored after a held call

**Fixed.** Found by a model that tested the clients from outside.

## How it showed

The guide says to keep an agent's messages in a record. Once the agent had sent a mail, that `set` failed for the placeholder in the messages. The new test showed it in the Vercel adapter too.

## Cause

The model is told of the placeholder, and the gateway refuses one in a record.

## Fix

A written value that holds the adapter's explanation of a placeholder is a conversation. The SDK stores that placeholder, and its parts, as words such as `[result of held call 0]`. Any other write of a placeholder is refused as before.

## Rejected

To show the model an alias that is plain text to the cluster. A model that gave the alias to a tool as a tracking number would have it stored, with no error.

## Cost

A message that uses a placeholder must be stored in one write with the message that explains it.

## Tests

"a record can keep a conversation" in sdk/python/tests/test_agent_values.py and sdk/typescript/test/agent_errors.test.ts. Both failed before the fix.

**The attempt to break it,** by a model that had not written it. Stored a tracking number in one write with the messages, and it committed as the words for a held call. Messages in which the agent's own tool told a reference still cannot be stored.
