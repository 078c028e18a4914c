# Documents that a test can fail

**Conclusion.** The pages are plain Markdown that reads well in a clone, and MkDocs Material builds the same files into a site. Tests follow the tutorial, check every link and
citation, and build the site strictly. The plots are drawn from the tables beside them.

## The problem

The guarantees were 7,000 words, the audit page 9,000 words of history, and the performance page mixed runs from a dozen commits. Nothing led a newcomer from an empty directory to a cluster.

## Choices

- **One page of guarantees, and a reference.** The long text was kept whole as [conditions.md](../docs/conditions.md), with its numbers, because audits cite them. Cutting it would have lost conditions.
- **Links that leave `docs/`.** The pages link to the journal and to source files. A site usually sends such links to the repository's address, but there is none yet.
  So [a hook](../docs/site/repository.py) makes a page of each file that is linked. That is why we took MkDocs, whose hooks we knew. Zensical was not tried.
- **Two checks of links.** The strict build checks what the site shows. `links_test.go` also covers pages that the site leaves out and documents that comments cite, and takes two seconds with no Python.
  Its first run found one broken link.
- **The tutorial is one shell script,** so the test runs it as one, with its background jobs and its `kill -9`. It changes two things: the loopback address, and the lease of the first, single-machine part, where
  a busy machine could otherwise add a refund to the listing.

## The protocol and the guarantees

The protocol was one page of 19,100 words. It is now a core of 2,700, and a page for each mechanism, which opens with its problem. A script moved the rules by line, and listed the lines that it had not placed.
Rules are grouped by mechanism and so are out of numerical order. A test therefore holds the core's index to the pages. The table of progress rules became paragraphs, since some cells had 150 words.

Guarantees, conditions, glossary and architecture had 15,800 words, and have 6,700. We had kept the conditions whole for fear of losing one. The test that let us cut was whether a user would act differently for knowing a sentence.
If not, it moved to its mechanism's page: exact thresholds, SQL sessions, the ledger's corner cases, the turns of approvals, and the table of refused slips.
The lists of tests, small packages and files went to [a map of the code](../docs/protocol/code.md), and the terms that only the rules need to their own page.
The column "otherwise" of the guarantees was dropped, because the conditions say the same.

One thing was inconsistent: the glossary called only irreversible effects *held*, and the protocol bufferable ones too. The glossary now follows the protocol.
Most of the moved corner cases, and most rules, keep their old dense wording. I25, I32 and W5 were rewritten.

## Limits

The protocol's diagrams are Mermaid, which the site loads from the network. Addresses on other hosts are not checked. A figure in running text is not checked against the journal.

## The reference pages

Configuration, services, errors and the comparison had 20,000 words, and have about 11,000. Most of the saving is a move: about 4,000 words on how a gateway judges answers, learns rates, admits purchases
and runs SQL went to [protocol/drivers.md](../docs/protocol/drivers.md). They are rules that a user meets only when something is odd. They were regrouped, but most were not rewritten, so that page is still dense.

- The old guide never showed the main case whole. Two databases and a deciding carrier were fragments of Python, with their configuration in comments. The guide now builds that shipment, and a test runs it.
  Its former walk-through moved to [examples/rooms](../examples/rooms/README.md), where the same test runs the same blocks.
- `sluice tools check` prints the SQL for held columns inside its error lines, so the guide needs `sed` to get it out. A flag that prints only the SQL would be kinder.
- Dropped: two TOML examples that the shipment repeats, those for MCP and the history, and what a cluster does with configurations from older releases.
- Others quote DBOS at 40,000 workflows or steps a second. Its own checklist, as we read it, says 20,000 workflows on 16 vCPUs, so the comparison has that. Restate's figure is second-hand, and is marked so.

## The pages on running a cluster

Operations, watching, deploying, installing and the bench had 17,000 words, and have 6,500 with the new runbooks. Most of that was moved, and not cut: a procedure had been buried among the rules behind it.

- Failures became numbered steps in [runbooks.md](../docs/runbooks.md), and each alert names its section. Several alerts had no procedure, such as those for two leaders and for a home that delivers nothing. No test follows those new steps.
- Thresholds and exact rules went to two pages of the protocol, [nodes](../docs/protocol/nodes.md) and [operators](../docs/protocol/operators.md). The bench's insides went to [the lab's guide](../internal/lab/README.md), almost unchanged.
- Dropped: flags and metrics that `--help` and `/metrics` describe, long sample outputs, the table of what was checked of the deployments, the licences of each dependency, and a rule for tools that were dropped before level 3.
- Untrue: the table of what `make test` installs lacked PgBouncer and ShellCheck. The list of the simulator's ranges of seeds lacked one, so CONTRIBUTING.md now points at the constants.
- The changelog of 0.2.0 had five changes in two or three versions each. Each is there once, under a topic. The steps of the next upgrade were in three places, and are one numbered list.

## The guides, rewritten

A newcomer could not tell a rule from its corner cases, since they shared a paragraph. The fifteen guides and SDK pages had 27,900 words. With one more guide they have about 14,400, against an aim of 13,800.
The rest would have had to come from examples that tests run, or from limits that users meet.

- **Moved.** Corner cases went to [protocol/sdks.md](../docs/protocol/sdks.md), 1,900 words that the manual's count leaves out. Seven TypeScript programs went to [examples/typescript](../examples/typescript), where the same tests run them.
- **Said once.** Python's page has the options and errors, and the other two list only what differs. The flags of `sluice mcp` are left to `--help`, and Go's options to `go doc`.
- **Dropped.** Measured figures that the journal has, the `isError` column of MCP's statuses, and Python's second example of records. Two other Python examples are shorter.
- **New.** [The SQLAlchemy guide](../docs/sqlalchemy.md) runs the mistake beside two safe ways on a real PostgreSQL, so its test also shows that the warning is true.
- **Untrue before.** The contract said that code which breaks a rule gets an error "at that line". JavaScript's change to a frozen copy is found only when the workflow returns.

## A shipment from the manual alone

A newcomer installed with pip from Git, followed the tutorial, and built a shipment: stock in one PostgreSQL database, wallets and entries in another, a carrier that may refuse, and a mail.
A good order, a refused one, two for the last item, and two whose worker was killed all left the right rows, bookings and mails.

- **Reworded.** The shipment's guide did not mention the tables of pins that its SQL creates, what a table with new rows needs, or how the carrier's answer reaches the mail.
- **A bug.** A workflow that returned a placeholder committed with the raw `{{sluice:...}}` as its result. That [showed a wider hole](bugs/returned-placeholder.md).
- **Messages.** A refused commit named its workflow three times: in the log, in the worker's error and in the caller's. Only the caller's does now. `tools check` prints its SQL as a script, after the mistakes.
- **Not checked.** On four shared cores, `make release` was stopped after 12 minutes, and again after 5, so its wheel was not tried. The manual gives no way to build a release for one platform.

## A third of the manual goes

**The problem.** Each earlier cut had moved corner cases into `docs/protocol`, and each fix had added its own. `docs/` had 96,461 words: 46,631 for users, and 49,830 in the protocol. The aims were 35,000 and 65,000 in all, by `wc -w`.

**The test of a sentence.** A user's page keeps what a user must do, or would act on: a key, a limit, a format, a condition or a step. It says that once. The protocol keeps each numbered rule and its counter-example. The old text is `git show 2746131c:docs/` and the name of the page.

| what went | about | where it is now |
| --- | --- | --- |
| the protocol's pages of commands, state, five diagrams, slips and terms, and the list of packages | 6,000 words | `log.proto`, `state.proto` and the packages' comments. The core has the two clocks, and terms are defined where they are used |
| thresholds and corner cases of drivers, SDKs, nodes, operators' commands and progress | 9,500 | constants, their comments and tests |
| rules of accounts, approvals and deciders that were stated twice | 2,000 | their numbered rules |
| conditions that a guide repeats, and the reasons why no runtime could meet them | 2,000 | the guides, and [audits](audits.md) and the bugs' entries |
| tables of flags, metrics, SDK options and refusals' texts | 2,500 | `--help`, `/metrics`, docstrings and the refusals themselves |
| the changelog's lists of fixes and features, and the steps from 0.1.0 | 8,300 | [bugs](bugs), and the changelog that comes with 0.2.0 |

Three things were moved and not cut. About 750 words of the comparison are in [peers-on-paper](peers-on-paper.md), the program that plays a model over MCP is [an example](../examples/mcp/README.md) of 300, and the request of a store that decides is in the protocol.
Some tables whose cells were sentences became lists. `wc` counts a table's bars as words, so a part of that saving is no saving for a reader.

**What failed.** The first pass deleted only whole passages that stood elsewhere too. It brought the protocol to 30,400, but the users' pages only to 41,900, since they had been cut twice before. The rest came from merging rows that gave the same advice, and from sentences that only explained a refusal.
`durable`, `stages` and `scheduling` were to be one page. Only two were merged, because a test runs each page's blocks as one program. The configuration's reference has 6,300 words, and could not be much shorter without losing keys.

**Checks.** A script listed every word in code font that had left the users' pages, and no configuration key was among them. Nobody has checked that each deleted corner case has a test.

**One meaning for each word.** The five are *guarantees*, and a *promise* is only the mechanism. Units are *reserved*, and only calls are *held*. The driver's script is a *pipeline*. A model gives *responses*, and a *turn* is a go at something shared. Code has *unknown tables*, and not unknown reach. Identifiers, the key `held` and the checker's output keep their old words.

The site lists only the users' pages. A page of the protocol or the journal is still built if one of those links to it, but is in neither the navigation nor the search.

## A reviewer follows the map

A model that had read none of the server's code looked for three guarantees, from [the map](../docs/protocol/code.md) alone. It reads faster than a person, so the files that it opened say more than its time, which was about a minute in all.

| guarantee | files opened | what it found |
| --- | --- | --- |
| serializable | 1 | `validate`, the first function of the row's first file |
| nothing is released early | 1 | the call of `claims.Gate` in `decide`, which the row names |
| a commit stays | 1, and a search | `applier.go` does not speak of a majority. The package's comment does, so the row now starts there |

It then made `validate` ignore a record that has changed. `go test ./internal/txn -run 'Scripts$'` printed 93 failures, with `lost_update` among them. That took 91 s on two cores, with the build.

**A second reading of the cut** compared the conditions, the guarantees, the operations page and the unreleased upgrade steps with 2746131c. Every step is still there. One condition was nowhere else, and is back: a preview for approval shows no reads or results.
Left out is how an open HTTP workflow moves to a new token. The steps of older releases were not compared.
