"""A workflow reads that a customer's account is open, inserts an order and books a carrier that decides. While the call is out, a
SERIALIZABLE program locks the account's row, and closes it if it has no orders. Both commit, which neither serial order allows.
--control: the program runs after the workflow."""

import _closing
import _lab

_lab.main(lambda lab: _closing.story(lab, by_sql=False, beginnings=["BEGIN ISOLATION LEVEL SERIALIZABLE;"]))
