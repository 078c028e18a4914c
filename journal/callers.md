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

## Which cluster a caller means

A caller that lists two clusters' gateways [could commit an id in both](bugs/two-clusters-one-id.md). The second cluster gets the bytes of a sound caller, so the only cure is to refuse a caller that does not say which cluster it means.

| option | why, or why not |
| --- | --- |
| the SDK asks every gateway, and goes by the majority | built in c1344062 and taken back: it cannot start while one of two gateways is down, and does nothing for a plain caller |
| ask for a name only beyond loopback | two clusters on one machine, or behind two tunnels, are the commonest slip |
| take any token as a name | staging is often given a copy of production's tokens file |
| a line `cluster = "prod"` in the tokens file | whoever copies the file changes that line to make the copy start |
| **a header, the first heartbeat, or a name inside the token** | the hash covers the name, so no copy can change it. A worker of 0.4.0 already sends `SLUICE_CLUSTER` in its heartbeat, so it keeps working |

The refusal does not wait for level 6. An operator who has skipped the step then finds out at the first restarted gateway, while the others still serve and it can be put back. At `upgrade finish` it would cut off every worker at once, with no way back.
Only `Begin`, `Submit`, `Signal`, `Abort` and streams need the name, since all else follows one of those or changes nothing. It costs one comparison for each request.

`sluice dev` asks for no name, so the first example stays as short. It tells its gateways so in their environment and not by a flag, because the same code starts earlier releases in the tests of upgrades. The scripts of other bugs run their clusters in that way too.

## How long a token lives

Level 5 remembered the host and the path of each file that had a token, and removed the token when such a file came back without it. A Deployment that is scaled to nothing [comes back under other names](bugs/token-removed-as-its-file-moves.md).

| option | why, or why not |
| --- | --- |
| a gateway that starts removes every token that it lacks | with two files on purpose, each restart would abort the other file's workflows |
| the same, unless a live gateway has the token, judged only at the start | after a quick restart the dead gateways still have their leases, and nothing looks again |
| every heartbeat lists the tokens | 8 bytes for each token, several times a second from each gateway |
| **the list is part of the gateway's relay lease, and a sweep each second drops what no lease has** | nothing on the hot path. A gateway that has lost its lease is asked for its list again |

The sweep does nothing while no gateway is live, or while a live one has not sent its list. So neither an outage nor a rolling restart aborts anything. It looks through the open attempts once a second, and only in a cluster with tokens.
A removed token's workflow can outlive its last gateway by `relay_lease` and a second. The log cannot tell sooner that a silent gateway is dead.

## The attempt to break it

A reader who had not written these rules found four faults.

- [A gateway that was refused aborted every token's workflows](bugs/refused-gateway-ends-all-tokens.md), if it started during an outage.
- [A bar on an id was confirmed, and the workflow committed](bugs/barred-id-commits.md), in three ways: a race with the attempt, an id without its token's name, and another cluster's gateway.

These held: a gateway with another file ends nothing, and `Call` and `Commit` start nothing in a cluster that has not seen the `Begin`.
By reading, a yes without a token and a monitor's other requests are refused before the log hears of them.
