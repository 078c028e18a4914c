# A cluster for users' own tests

## The problem

A workflow that waits for a week could not be tested. Python and TypeScript users had to keep `sluice dev` running, and shared its ids and records between tests. Go had a cluster in the process, but a fake had to be an HTTP server.

## Skipping time

| option | what is wrong with it |
| --- | --- |
| set or fake the machine's clock | a delay goes by the log's clock, precisely so that this starts nothing |
| put the log's clock forward | every lease expires, and every outcome is forgotten after a day |
| add to the leader's time of day | keys and holds would seem too old to the relays, whose own clocks have not moved |
| **an offset on the two clocks that submissions and schedules use** | chosen. The price is that the expiry of an approval or a hold cannot be skipped |

The first plan was one jump. But a stage submits the next only when it has run, so a jump of a week runs one stage, and one night of seven. A skip therefore goes from one due time to the next.
The orderer decides in one command whether anything is at work and how far to go. Were those two requests, a commit between them could submit something that the step then passes.

A test found one mistake in that. A name counted as offered only once its worker had slots, and a worker first offers its names with none. So a skip just after the start passed over everything.

**Production cannot skip,** for two separate reasons. No method of the API logs the command: the fixture's process does so itself. And the log refuses it unless the cluster's identity, which the first Join fixes, says that it is a test's.

## Faking a tool

A fake sits where a service's driver does. So it is the same for HTTP, SMTP, MCP and hosted functions, and all above it is real: tiers, undos, placeholders and the checks of arguments.
A fake in each SDK would have been three mechanisms, and would have missed the configuration's tools. A service that decides is never wrapped, since its driver takes part in the commit.

## The process

Python and TypeScript start `sluice test-cluster`, and exchange lines of JSON on its pipes. That needs no second port, and the cluster ends when its input does, even if the test is killed.

On three busy cores, ten starts of a cluster and its app took 0.10 to 0.15 s in Python, and 0.10 to 0.16 s in TypeScript. A whole test in Go takes 0.08 s.
A skip costs about 5 ms for each moment at which it stops: a day of a minutely schedule ran its 1,440 runs in 6.7 s.

## The attempt to break it

Fakes of a hold, its purchase, a deciding call, an SMTP mail and an MCP tool were tried from Python, with a listening socket and a telltale command as their services. Each kept its tier, and no service was touched.
Four things did not hold. Each has a test in `client/clienttest/fixture_test.go`.

| what went wrong | the rule now |
| --- | --- |
| a tool with no fake called its real service | it is refused, and fails the test |
| beside a parked effect, `settle` returned when 27 of 30 mails were sent. The rest were queued behind `drain_rate`, and were taken to wait behind the parked one | a queued effect is always waited for |
| a workflow whose undo is parked is put off by 100 ms at a time, and a skip stopped at each. Five minutes took 3 s, so a week would take 100 minutes | such a workflow is not due at any time |
| a schedule with an `owner` never ran, since a test has no tokens | a test's cluster ignores the owner |

### What a test may really call

| option | verdict |
| --- | --- |
| all that is not faked | a workflow that gains a booking makes it in the next run of an old test |
| all but irreversible tools | a reversible charge that commits is as real, and so is a write to the production's database |
| accept each other call, as an empty fake would | the test passes without knowing of the call, and a read has no answer to make up |
| only what the test names | the safest, but it breaks every Go test of 0.2.0, whose guide has servers from `httptest` |
| **what it names, and HTTP or PostgreSQL on loopback** | chosen. A tunnel on loopback gets through. SMTP, MCP and functions must be named, since a local one passes its calls on |

The names are given at the start, since a schedule may tick before a test's first line. A database that is not allowed stops the start, since a gateway sweeps and audits one that no workflow uses.
Our own tests of hosted functions, SMTP and MCP now pass `"*"`, and are otherwise unchanged.
