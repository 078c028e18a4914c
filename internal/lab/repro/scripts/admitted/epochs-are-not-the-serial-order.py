"""The workflow "first" adds an order in database a and takes stock in b. A proxy
breaks b's connections at COMMIT PREPARED, so that half stays prepared.
"second" finds first's order by a search, mails, and commits with an earlier epoch
than first. A snapshot that begins after that lacks first's take.
No other program writes. --control: the proxy breaks nothing."""

import _lab
import _shop

CONFIG = (
    """
[runtime]
records = "a"
[records]
orders = { index = ["by"] }
stock = { service = "b", table = "stock", key_columns = ["sku"], columns = ["qty"] }
"""
    + _shop.record_tools("stock")
    + _shop.take_tool("take", "stock", "qty")
)


def story(lab):
    a = _lab.Postgres(lab, max_prepared_transactions=0)  # so a coordinates
    b = _lab.Postgres(
        lab, "CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('x', 5)"
    )
    web, proxy, struck = _shop.Services(), _lab.Proxy(b.address), []
    lab.configure(CONFIG + web.config + _lab.database("b", proxy), a=a, b=b)
    client = _lab.Cluster(lab).gateway().client()
    _lab.commit(client, "warm", lambda tx: tx.call("orders.put", {"key": "0", "value": {"by": "bob"}}))

    def order(tx):
        tx.call("orders.put", {"key": "1", "value": {"by": "ada"}})
        tx.call("take", {"key": "x", "n": 1})

    def tell(tx):
        found = len(tx.call("orders.find", {"field": "by", "equals": "ada"}))
        tx.call("mail", {"key": f"ada has {found} order"})
        return found

    def look(tx):
        return tx.snapshot(lambda tx: tx.call("get_stock", {"key": "x"})["qty"])

    if not lab.control:
        proxy.breaks = lambda data: b"COMMIT PREPARED" in data and not struck.append(1)
    first = _lab.Later(lambda: client.run(order, id="first"))
    assert _lab.until(lambda: struck or first.value, 30), first.error
    second, early, stock = _lab.Later(lambda: client.run(tell, id="second")), False, None
    if second.get(10):
        early = bool(_lab.until(lambda: web.made("mail"), 5)) and client.outcome("first").state == "OPEN"
        third = _lab.Later(lambda: client.run(look, id="third")).get(8)
        stock = third and third.value
    proxy.breaks = lambda data: False
    one, two = first.get(45), second.get(45)
    assert one and two, (first.error, second.error)
    right = (one.epoch < two.epoch and not early and stock != 5) if two.value else two.epoch < one.epoch
    return (
        right,
        "whoever finds first's order has the later epoch and mails after first's commit, and a later snapshot sees stock 4",
        f"second found {two.value} order at epoch {two.epoch}, first has epoch {one.epoch}, mailed while first was OPEN: {early}, the snapshot saw stock {stock}",
    )


_lab.main(story)
