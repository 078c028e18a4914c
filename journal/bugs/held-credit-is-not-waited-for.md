# held-credit-is-not-waited-for: the manual's way to pay a credit let workflows commit on half a transfer

**Fixed.** Found by a model that tested the clients and connectors from outside.

The manual and a refusal both said to credit an account with an irreversible tool. A transfer did so, and the ledger took 2 s. A later workflow saw the invoice paid, and stored a total of 0 for two balances that add up to 100.

**Promise.** Workflows are serializable, provided that each tool names what it touches.

**Cause.** Only record tools may name an account, so that advice forced a false `resources`. Nothing made a read of the balance wait for the credit.

**Fix.** The advice has gone. A file is refused if another write of the ledger's service has the method and path of an account's `add`, and the refusal says to make it an `add`.
To let such a tool name the account would need held entries in the replicas' accounts, which is a new mechanism.

**What is left.** A write with another path that also changes a balance looks like any other. It counts as another program's entry.

**Test.** Two rows of the table in `internal/catalog/stated_test.go`.

**Cost.** None at run time.
