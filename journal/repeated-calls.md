# A model's repeated call is answered, and not made

## The problem

SmolLM2-135M-Instruct, held to valid calls by a grammar, repeated a call in 17 of 20 runs. What followed depended on the kind of tool:

| tool | before | now |
| --- | --- | --- |
| configured, reversible or irreversible | two charges, bookings or mails committed | one |
| a reversible or irreversible function | the workflow aborted | one |
| a transactional function | it ran twice, and committed | once |

The first row was deliberate. [accounting-for-calls](accounting-for-calls.md) had the adapters mark each call as a meant repeat, since "the model was shown the first result".
That is false within one turn, where two identical charges also committed. And a model that has been shown a result repeats the call all the same.

## The rule

If a model asks for a call that has changed something in this run of its conversation, and that change stands, the tool is not run. The model is told so, and is given the first result.
The rule sits above every kind of tool, in `sluice/_agents/changes.py` for Python.

A model of the rule was run over 4,681 sequences of calls, refusals and repairs. It had no violation, and each of these variants had one:

| variant | what goes wrong |
| --- | --- |
| make every call, as before | an effect is made twice |
| compare only with the last call | "charge, mail, charge" charges twice |
| remember refused calls, or dropped writes, or keep the table through a repair | the model is told of a change that will not commit |
| answer repeated reads too | a stale read |
| answer a record's repeated `put` too | a write is lost |
| ignore `repeat` | a meant repeat is lost |

To abort at each repeat is safe, but none of that model's 20 runs committed under it.

## Details

- **"Open, close, open" ends open.** The first design left it closed, and asked authors to declare their setters `repeat`. That makes the default wrong. So a function that only wrote records runs again if one of them now holds something else.
  The adapter compares the record's JSON, and reads it again if a tool may have changed it. Asking only whether a tool had touched the collection would run a repeat after any SQL statement.
  The price is that "take 2, take 3, take 2" takes 7. A function that has called any changing tool never runs again.
- **Arguments are compared twice,** as given and as validated, and either match counts. The first catches a default that is a new id each time. The second catches `5` and `"5"`, or a default that is spelled out.
- **Only the tool that the model called can declare `repeat`.** The prototype exempted a function whose inner calls were all marked. But that mark says that the function's own two charges are meant, and not that the model's four are.
- **Tools are compared by their code as well as their name.** After a handoff, another agent's `confirm` may be another function.
- **The text has no index or time,** so a repair finds the next model request in the record.
- **Looking up and making a call are one turn.** At first they were not, and a test failed: LangGraph retried an async `ToolNode` while a charge of its first try was still running.
- **The same call, run again by a hook or a retried node,** gets its first result as it was. A repeat by code, or by another conversation, still aborts, since no model could be told.

A repeat in other words is not caught. [agents-contract](agents-contract.md#a-real-model) has the runs with a real model.

## The attempt to break it

Six kinds of ordinary program committed a wrong result in Python. `test_agent_repeats.py` has each.

| program | what committed | the rule now |
| --- | --- | --- |
| add a line, `total()`, add a line, `total()` | a total of 5, for lines of 10 | A function that only wrote also runs again if what it read, or searched for, has changed |
| select a guest, `bill()`, select another, `bill()`, with the guest in the context or state | one charge of two | A repeat whose context has changed aborts |
| a node that makes calls by their arguments is retried | 122 added for 111 | A call is known again by its arguments and its node's execution, which a retry or a resumption keeps |
| an agent is run twice from a history that has a `call_0`, and its model uses that id again | two charges | Between runs, a call is known by its id, tool and arguments, and by how many like it came before |
| two subgraphs side by side have a `call_0`, under `separate_tasks` | one charge of two | An id means the call of the nearest graph |
| an agent within a graph summarizes its history, under `separate_tasks` | two charges | A loop that has the middleware is one conversation |

The first two have one cause: arguments are not a tool's only input. The obvious cure is to run a call again whenever any input has changed. That doubles "sell, change the price, sell again by mistake",
and a charge whose context holds the balance that it lowered. To answer it as a repeat loses a call that was meant. Nothing shows which is right, so both abort, with an error that asks for an argument.
Only a function that reads none of its own writes runs again, since it cannot add to them. If it writes under a new random key, it leaves a second record.

These remain:

- A service's tool is answered as a repeat even if its cart has changed, since Sluice does not see what it reads. The model is told so, and the contract has a row for it.
  At first that held for a Python function too, so a second cart committed unpaid. That now aborts if a later function has written what it read.
  The price is that a true repeat aborts too, if the order was updated in between. An abort is refunded, and an unpaid cart is not noticed. TypeScript has the same rule.
- A part of a context that has no JSON is not compared. A context that only counts or logs makes a true repeat abort.
- Under `separate_tasks`, a hand-written loop that drops every earlier call from its prompt can charge twice. It looks just like a loop over separate orders. Without `separate_tasks` it aborts. The contract has a row for it.

These held. A repeat of each of five kinds of tool took effect once: an irreversible and a transactional function, and SMTP, PostgreSQL and HTTP tools.
`sluice mcp` was given 150 random workflows, 75 of them with a repair, in which 1,441 calls were repeats, some sent three at once. Each answer, and each effect at the shop, was as the rule says.

## Tests that were replaced

| test | now |
| --- | --- |
| `test_a_model_that_was_shown_a_charge_may_make_another` | `test_a_repeated_call_is_answered_and_not_made`, and `test_a_function_is_called_again_only_if_it_declares_that` |
| `test_a_model_that_reuses_an_id_makes_a_new_call`, and `test_an_agent_may_charge_again_if_it_knows_or_the_code_says_so` with the first run's messages | the second call has other arguments |
| `test_a_middleware_that_rewords_a_charge_never_doubles_it`, with a dropped result | the repeat is answered, and the agent then fails for the dropped result |
| the tests in which a model delegates twice | its two calls differ, or the second would not run |
