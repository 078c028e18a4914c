# mcp-contains-missed: an MCP refusal was missed, and its workflow committed

## How it showed

A tester of the connectors found it at 8371b97a. The official Python server answered with the text `{"status": "declined"}`, and the sign was `contains = '"status": "declined"'`. The call counted as done, and the workflow mailed a confirmation of a seat that was not sold.

## Cause

Signs were matched against the call's value, in which a text that is JSON has been compacted, and any other has been escaped. A protocol error's message was escaped too.

## Fix

`contains` is also looked for in the server's own spelling of each text that is part of the value, and of a protocol error's message and data. Every sign that matched before still does. A text that differs from the structured content beside it is still not searched, since a remark there could turn a success into a refusal.

The HTTP driver was read for the same mistake. It matches signs before it compacts a body.

## Tests

`TestContainsIsLookedForInTheServersOwnText` in `internal/gateway/driver/mcpdriver`, and the finder's script.

## Cost

Each text of a result is formatted again. That was not measured.

## The attempt to break it

The author tried, with several texts, structured content that wraps a text, indented JSON and protocol errors. Those cases are in the test.

A tester then found the fix incomplete. `textsIn` compares bytes, so a text with the same JSON as the structured content is not searched if its members are in another order, or a number is spelled otherwise (`5e-05`). The refusal is then missed, and the workflow commits. That is no regression: 8371b97a misses these too, and the fix is better than the bug. Indented text, escaped accents and a wrapped string held.

Such a text is now compared with the structured content by its meaning, which the same test shows. Nobody else has tried to break that.
