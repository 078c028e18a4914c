# two-services-one-database: a workflow misses its own write through a second service

**Fixed.** Found by a model that read the documents.

A workflow put a line through one service and summed through another, and committed a total of 0. Another waited for its own lock.

**Cause.** Each service has its own transaction, and nothing noticed that both were in one database.

**Fix.** A call fails if its run would write through one of two such services and use the other. They are compared by the server's start and the database's name, since a copy of a server shares its system identifier. A file whose URLs show one database [is refused](../safe-defaults.md#two-services-with-one-database), so this is for two addresses of one server.

**Test.** `TestNoRunWritesToADatabaseThroughOneServiceAndUsesItThroughAnother`.

**Cost.** Two queries for each pair of URLs, once in the life of a gateway. A workflow over two such services fails even if their tables are unrelated.

**The attempt to break it,** by a model that had not written it. Wrote through one service, and read or wrote through the other, in turn and with tx.all. Each call failed as it should.
