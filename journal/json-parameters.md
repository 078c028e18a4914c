# Three guesses about other people's formats: a JSON parameter, an undo's key, and MCP's results and headers

Each was an open bug at 7b7186fe, or was found there by reading the service's own documents.

## A string for a JSON parameter

[The bug](bugs/string-into-a-json-parameter.md): every string was sent as its text, so a `jsonb` parameter stored `"90210"` as a number.
The first fix traced a string back to its column, which works only for an undo.

The rule is that a JSON parameter is given JSON. `$1::text::jsonb` passes JSON text, and means the same in both releases. The driver must therefore know the types.

| option | verdict |
| --- | --- |
| describe each statement before it runs | always right, but a round trip for each statement with a string, and none could be pipelined |
| cache the types for a while | wrong for that while after `ALTER COLUMN ... TYPE`, in both directions |
| **cache them, and have each Parse report them** | chosen. No further round trip after the first. A difference that matters rolls the transaction back |

An effect that is owed must keep its meaning, so the meaning is logged in its payload. Comparing versions would also have needed the version of an effect that an operator has retried.

The design had `config apply` list the tools whose meaning it had just changed. But everybody must apply a file after this upgrade, for other reasons, and a tool that
passes JSON text would then store strings until somebody read that list. So the first file is refused, with the list, unless it has no such parameter or is given `--keep-strings`.
Until then a new call with such a string is refused. An undo, or an effect that has committed, goes by the old rule instead, which its file was written for.

## `{@key}` in a stored undo

[The bug](bugs/undo-by-key.md) was closed for new files. In a stored one only a DELETE was caught, by a pattern, and `POST /cancel {"order": "{@key}"}` undid nothing in silence.
One check now serves both. An undo that is owed is parked unsent. `{@undo_key}` has the same terms, so an operator who meant that respells it and retries.
`TestAnUndoCannotTakeItsKeyForThatOfItsCall` had two rows that let such a call pass, and both now refuse it.

## MCP: an unknown `resultType`

A task that was still `working` became OK with a null result, and its workflow committed. Anything but `complete` is now no answer, whatever signs it shows. For a read it is a failure.

## MCP: arguments in headers

[The bug](bugs/mcp-header-not-sent.md): a tool with `x-mcp-header` was rejected after the commit.

| option | verdict |
| --- | --- |
| each session lists the tools before its first call | tried and undone before. With a time-out of 3 s, a listing of 2.4 s and a tool of 1 s, three writes of three were parked in doubt |
| take the headers from the stored schema, and compare that with the listing before the first held call | the design. But the stored schema is that of Sluice's tool. An undo calls another tool, which has none, and `arguments` may rename or nest them. Those calls would still be parked |
| **one listing for each driver, in the background** | chosen. A call waits for it for a tenth of its time-out, and is otherwise not sent, and is tried again |

After three failed listings in a row, calls go without the headers, so a server that lists nothing stays usable. A rejection for a header has the tools listed again.
That one call is in doubt, as any other error leaves it. This remains if a server adds such a header while a gateway runs.

## The attempt to break it

A node of 0.2.0 was killed and upgraded. The same calls were made on the old release, on the new one, after `upgrade finish` and after `config apply --keep-strings`: bufferable and irreversible statements,
a domain, a cast, a read, a hold's result, a placeholder and two undos. The placeholders' effects and the undos stayed owed through all later stages and another kill. Each kept the meaning of its call.
The file was refused without the flag, and all seven JSON parameters were listed. A gateway hears of each switch a moment after the command returns. So the first call after `upgrade finish` can still go by the old rule, and the first after `config apply` was still refused in four runs of eight.

While a column changed between `text` and `jsonb` 30 times, 1,059 workflows stored "5" in it. All committed, and none stored a number.

Five other values of `resultType` were no answer. The official Python server accepted the headers of nine sets of arguments, among them an empty string, a line break and 2^53 + 1.
It rejected 2^63 + 1, whose header overflows, and that call was parked. The two changed rows of `TestAnUndoCannotTakeItsKeyForThatOfItsCall` are stricter than before.
