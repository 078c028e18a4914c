"""P61, D33. In Python a fraction is a Decimal "unless its hint says float". A hint of int or str gets a float too, and 19.99 becomes 1998 cents.

A service quotes {"total": 19.99}. The result's type turns that into cents with a validator, int(total * 100), which is exact for the
promised Decimal. It is handed a binary float, and the workflow commits a charge of 1998. A str field likewise turns 10.50 into "10.5".
--control has the same code convert the same answer, read with no type.
"""

import json
from typing import Annotated

import _rig
import pydantic
from launch import CONTROL
from processes import until

import sluice

CONFIG = """
[services]
shop = { url = "URL", dedupe = "key", key_lifetime = "24h", done.has = ["total"], cache_buster = "" }
[tools]
quote = { service = "shop", tier = "read", resources = [], request = { method = "GET", path = "/quote", done.has = ["total"] } }
charge = { service = "shop", never_refuses = true, resources = [], request.path = "/charge", schema.additionalProperties = true }
"""


def to_cents(total):
    print("the validator was given", repr(total))
    return int(total * 100)


class Quote(pydantic.BaseModel):
    cents: Annotated[int, pydantic.BeforeValidator(to_cents), pydantic.Field(alias="total")]
    fee: Annotated[str, pydantic.BeforeValidator(str)]


def trial():
    charges = []

    def shop(method, path, headers, body):
        charges.extend([json.loads(body)] if path == "/charge" else [])
        return 200, '{"total":19.99,"fee":10.50}'

    app = sluice.App(_rig.Cluster(CONFIG.replace("URL", _rig.service(shop))).gateway)

    @app.configured
    def quote() -> Quote: ...

    def pay(tx):
        got = Quote(**tx.call("quote")) if CONTROL else quote(tx)
        tx.call("charge", {"cents": got.cents, "fee": got.fee})

    app.run(pay)
    until(lambda: charges, 20)
    return [{"cents": 1999, "fee": "10.50"}], charges


_rig.main(trial)
