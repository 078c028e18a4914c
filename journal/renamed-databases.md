# Which service answers for a database's history

The log and the database both keep a history under its service's name. When that name leaves the configuration, some other service must show the history's floor, and be barred by its loss.
Testers broke the first rule for that in [two](bugs/new-url-forgets-a-former-name.md) [ways](bugs/second-service-takes-a-renamed-history.md), and a reader found a third. It chose the heir anew at each change, from the url alone.

| option | verdict |
| --- | --- |
| the first service with the url, at each change | The first rule. A new url loses the history, and a second service steals it |
| the same, but the heir keeps it | It passes both scripts. But a service for reports that is there before the rename still gets the history, and keeps it for good |
| every service with the url answers for every history there | It would also cover a collection that moves between two services which both stay. But a bar, a replay and its order each belong to one service, and would all have to span several |
| **the service with the url that takes over the routes, which then keeps it** | Chosen. A route is a collection or a tool that writes, so its service is the one that could commit on top of a loss |

These were weighed by reasoning, and only the first and the last were built. `Tail.Heirs` ranks the claims. If the best is shared, the file is refused, and the operator renames in a step of its own.

Two services that both stay in the configuration still count as two databases, even with one url. Each is barred only by the loss of its own commits.
