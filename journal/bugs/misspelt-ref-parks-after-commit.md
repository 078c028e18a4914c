# misspelt-ref-parks-after-commit: a misspelt reference is noticed only after the booking

**Fixed.** Found by a model that read the documents.

**How it showed.** A mail quoted `ref("trackng")`. The booking was made, and the mail was parked.

**Cause.** Nothing described a held call's result before it was made, so `trackng` and `tracking` looked alike. The bug stayed open because a rule that refuses one also refuses the other, in a program that declares neither.

**Fix.** From level 6, a placeholder may quote only what the result is sure to have, and any other fails its call. `catalog/quoted.go` has the rule.

| the source | the evidence | what else was weighed |
| --- | --- | --- |
| HTTP, MCP | every `done` sign names the member | a new key for the result's shape. Nothing would enforce it, while an answer that lacks a sign is not done |
| a function | the JSON Schema of its return type, which its declaration carries outside the contract | asking a worker at each call, which costs a round trip |
| SQL | `min_rows`, and the columns that the server describes | requiring `NOT NULL`, which no expression has |
| mail | it has only `message_id` | |

**What is still believed.** A function's type, a lookup's result, and that a quoted column is not null. A value that breaks the quoting tool's schema is known only after the commit.

**Tests.** The script `connectors/misspelt_ref_parks_after_commit.py`, the tests of `catalog/quoted_test.go` and `node/answers_quotes_test.go`, and one in each of the Python and TypeScript SDKs.

**Cost.** One declaration for each member. A booking whose answer lacks a declared member is now in doubt, where its mail was parked before. An SDK that answers a held call itself learns of the mistake in a repair.
