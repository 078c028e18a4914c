"""As kept_read_ends_before_its_writes.py, but the workflow also puts a row in the accounts' database. If that
coordinates, its guard opens before the order is committed, and the closed account gets its order (B14, D17, D14k).
--control: it is the orders' database that cannot prepare, and so commits first."""

import _closing
import database_lab

database_lab.main(lambda lab, control: _closing.story(lab, control, visits=True))
