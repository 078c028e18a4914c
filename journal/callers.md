# Whom a gateway may serve

Tokens were each gateway's own business. Two bugs came of that: [a gateway without them](bugs/one-open-gateway-approves.md), and [ids that became new](bugs/tokens-make-ids-new.md).
Both are contradictions between one file and another, or between a file and the past, and only the log sees all files.

**The rule.** Before a gateway serves anybody, and before it takes up a new token, it logs the owner of each worker's token, by the first 64 bits of its hash. The log refuses three things:
no tokens after tokens, a token or a name whose owner has changed, and first tokens of which none inherits the ids that were run without.

## Options for the ids

| option | why, or why not |
| --- | --- |
| look each id up under its former spellings too, as was proposed | every way to start a workflow would need a second lookup, children and homes included. A stage that waits under its old name would still never run |
| have the log keep a token's first owner silently | a new token with the new name would get other ids than its twin, and nobody would be told |
| give the ids from before tokens to the only worker's name, silently | the manual promises `agents:order/17`, and schedules name their owner |
| **refuse, and have the file state the owner** | one prefix for each token, in one function. Waiting stages, schedules and signals keep their names |

The heir of the ids without a prefix could name another token's workflow by spelling its prefix. So it may not use an id that starts with a known owner. I first gave such an id another spelling, which made it new as soon as a token of that name was added.
If an id from before tokens happens to start with a later token's name and a colon, it becomes that token's.
