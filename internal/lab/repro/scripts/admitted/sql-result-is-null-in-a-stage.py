"""A workflow runs INSERT ... RETURNING id. A stage after EFFECTS asks for that
call's answer, and is given None with no error.
--control: the statement has tier = "irreversible", and the same stage gets the rows."""

import _lab

CONFIG = """
[tools.add_order]
service = "a"
resources = ["orders/{customer}"]
request = { sql = "INSERT INTO orders (customer) VALUES ($1) RETURNING id", params = ["{customer}"] }
"""


def story(lab):
    import sluice

    db = _lab.Postgres(lab, "CREATE TABLE orders (id serial PRIMARY KEY, customer text NOT NULL)")
    lab.configure(
        CONFIG + 'tier = "irreversible"\nnever_refuses = true\nschema.additionalProperties = true\n' * lab.control, a=db
    )
    app = sluice.App(_lab.Cluster(lab).gateway().address)

    @app.workflow
    def confirm(tx: sluice.Tx) -> dict:
        try:
            return {"state": tx.woke.effects[0].state, "answer": tx.woke.answer("add_order")}
        except (sluice.SluiceError, LookupError, ValueError, RuntimeError) as error:
            return {"error": repr(error)}

    @app.workflow
    def order(tx: sluice.Tx) -> str:
        tx.call("add_order", {"customer": "ann"})
        return confirm.options(after=sluice.EFFECTS).submit(tx).id

    app.start()
    got, rows = app.result(order.start().result()), [{"id": db.one("SELECT id FROM orders")}]
    return (
        "error" in got and not lab.control or (got.get("answer") or {}).get("rows") == rows,
        f"the rows {rows}, or an error",
        got,
    )


_lab.main(story)
