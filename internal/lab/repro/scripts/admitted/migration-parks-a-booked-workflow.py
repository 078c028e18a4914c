"""A workflow takes stock, inserts an order, books a carrier that decides, and
mails. While the call is out, a migration adds a CHECK
that every stored row passes and the promised order does not. The booking
stands, and the stock, the order and the mail are parked.
--control: the migration comes after the workflow, and PostgreSQL refuses it."""

import _lab
import _migration

_lab.main(lambda lab: _migration.story(lab, superuser=True))
