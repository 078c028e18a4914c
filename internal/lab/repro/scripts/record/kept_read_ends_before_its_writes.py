"""A workflow reads in one database that an account is open, puts an order in another, and books a carrier that decides.
The accounts' database has PostgreSQL's default of no prepared transactions, so it coordinates, and the orders' is 50 ms
away. Another program closes the account, trying again while it is refused, and then cancels all its orders.
The guard lets it in before the order is committed, so the closed account gets its order after both (B14, D17, D14k).
The same happens if both can prepare and the tie goes to the accounts.
A refusal before the call is followed by the setting that it names.
--control: it is the orders' database that cannot prepare, and so commits first."""

import _closing
import database_lab

database_lab.main(lambda lab, control: _closing.story(lab, control, visits=False))
