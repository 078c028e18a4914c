# second-service-takes-a-renamed-history: a second service of a renamed database took its history

**Fixed.** Found by a model that tested the operator's tools from outside.

After a rename, a second service was added with the same `url` and a name that sorts first. A restored dump then barred only that service. The renamed one went on committing on a database that lacked confirmed commits.

**Promise.** D14e.

**Cause.** At every change the heir was chosen anew, as the first service with that url.

**Fix.** The heir is the service that takes over the tools and collections, and it stays the heir: see [which service answers for a history](../renamed-databases.md).

**The same mistake elsewhere.** The wrong service was also chosen if it was there before the rename, or came in the same file. And a second service under the former name took the history back, which is now refused.

**Tests.** `TestAHistoryFollowsItsDatabase`, and the script `databases/second_service_takes_a_renamed_history.py`.

**Cost.** One file cannot both rename a database and split it into two services. The log keeps the names of a dropped service's routes.

**The attempt to break it,** by a model that had not written it. Applied eleven ordinary changes of two services on one database (merges, renames, new urls, and their rollbacks), with commits after each. None was refused. No restore was tried.
