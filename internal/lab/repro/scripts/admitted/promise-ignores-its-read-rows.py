"""A workflow reads that a customer's account is open, inserts an order and
books a carrier that decides. While the call is out, another
program, with the row locked, closes the account if it has
no orders. Both commit, which neither serial order allows.
--control: the other program runs after the workflow."""

import _closing
import _lab

_lab.main(lambda lab: _closing.story(lab, by_sql=False))
