# notify-after-an-invalid-call-crashes: a notification after an invalid call made the gateway panic

## How it showed

A tester of recent fixes found it, with no fault. A workflow made an invalid call, and later called a statement that only notifies. Its gateway panicked, and the SDK's retry ended the other gateway too.

## Cause

It was a regression from 5b66e23e. The search for an equal notification read the tool of each earlier call before it asked whether that call stands, and an invalid call has no tool.

## Fix

It asks that first. The other loops over a run's calls were read, and each already does.

## Tests

`TestANotificationMayFollowAnInvalidCall` in sdk/scenarios.

## Cost

None.

## The attempt to break it

A tester reran two of the finder's cases, which now commit. About 60,000 random workflows then mixed invalid, refused and misnumbered calls of records, accounts, SQL statements and opaque tools, half of them while the configuration kept changing. No process panicked. Hosted functions, MCP and SMTP were not among the tools. The fix is better than its bug.
