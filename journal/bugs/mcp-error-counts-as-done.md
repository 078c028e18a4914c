# mcp-error-counts-as-done: a declined charge counted as done, since its error had an id

**Fixed.** Found by a model that tested the clients and connectors from outside.

A tool said `done.has = ["id"]`, as it must if a mail quotes that id. The server answered a declined charge with `isError` and the attempt's id. The workflow committed, and the goods were mailed.

**Promise.** A workflow is all or nothing.

**Cause.** A declared `done` outranked `isError`, which counted only for a tool with no such sign. Over HTTP a sign also needs a 2xx.

**Fix.** An error is never done. It is refused if it shows only `refused`, and otherwise in doubt.

**Test.** `TestAnErrorIsNoSuccessWhateverItShows`.

**Cost.** A server that answers a repeated key with an error can no longer have that read as done. The effect is parked instead.
