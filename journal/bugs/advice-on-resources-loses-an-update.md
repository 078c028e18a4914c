# advice-on-resources-loses-an-update: the advice of `tools check` loses an update

**Fixed.** Found at 0693ddee by a model that built a shipping back office as a new user would.

**How it showed.** services.md stores the tracking id with an irreversible statement. Its true resource, `orders/{ref}`, is refused: "give them different first segments". Do so, and the old tracking id overwrites a later workflow's. Guarantee 3 needs true resources, which this advice forbids.

**Cause.** Resources order effects in the outbox, and a statement in a lane is not there. So the catalog refused the pair, and its advice was to declare something false.

**Fix.** The true resources are accepted, and the two tools are ordered (`catalog/laneorder.go`). The log already keeps a statement in a lane behind an owed effect with the same ordering key. So both tools get the start of their shared resource as that key, cut to the shallowest such resource, so that any two which overlap come out equal.

| option | verdict |
| --- | --- |
| only mend the advice: make the statement bufferable | It cannot then quote the booking |
| advise the user to write the same `order` twice | Sluice can derive it, and could not check that two templates agree |
| have the log order statements by their resources | It would serve tools with several such resources too. It changes what replicas decide, for every seal in a lane. Not built |
| **an implied ordering key** | Chosen. No rule of the log changes |

A call has one ordering key. So a tool that shares several resources in this way, or has another `order`, is still refused. The refusal names a constant `order`, and warns against renaming the resource.
The key is part of the later tool's terms, so no statement is admitted beside effects that are owed under another key. Older gateways would refuse such a file, so it waits for level 7.

**What is left.** A file that has followed the old advice is still accepted, since Sluice believes declared resources. The changelog has the step.

**Tests.** `TestAStatementInTheLaneWaitsForAnOwedStatementOnItsResource`, those in `catalog/laneorder_test.go`, and the slow story `slow/shop/advice_on_resources_loses_an_update.py`.

**Cost.** None for a file that was accepted before. The later statement waits for as long as the earlier effect is owed, or parked. A run that makes the two calls in the wrong order is refused.

**The attempt to break it.** A tester ran 24 orders at once behind a slow mail server. Later workflows read, or changed the tracking id by a statement, a submission or both tools. The last change stood in each, and the wrong order within a run was refused.
