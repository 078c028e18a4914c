"""A scripted model, in the LangChain adapter, adds a crate to a service's cart,
checks out, adds a pallet and checks out again. Both tools name
the cart in their resources. The second checkout is answered as a repeat, and
the workflow commits with the pallet unpaid.
--control: each checkout has an argument that differs."""

import _lab
import _model
import _shop

CONFIG = "".join(
    f'''
[tools.{name}]
service = "web"
description = "{description}"
tier = "reversible"
undo_leaves_trace = false
resources = ["cart/{{key}}"]
request.path = "/{name}"
undo.path = "/undo_{name}"
schema.properties = {{ key.type = "string", item.type = "string" }}
'''
    for name, description in [("add_item", "Adds an item to a cart."), ("checkout", "Pays for all that is in a cart.")]
)


def story(lab):
    from langchain.agents import create_agent

    from sluice.langchain import SluiceMiddleware

    web, cart, paid = _shop.Services(), [], []

    def checkout(_):
        paid.append(cart[:]), cart.clear()
        return {"paid": paid[-1]}

    web.handlers = {
        "add_item": lambda body: cart.append(body["item"]),
        "undo_add_item": lambda body: cart.remove(body["item"]),
        "checkout": checkout,
        "undo_checkout": lambda _: cart.extend(paid.pop()),
    }
    lab.configure(CONFIG + web.config)
    client, calls = _lab.Cluster(lab).gateway().client(), []
    for item in "crate", "pallet":
        calls += [
            ("add_item", {"key": "ann", "item": item}),
            ("checkout", {"key": "ann"} | ({"item": item} if lab.control else {})),
        ]
    model, shown = _model.scripted(calls, "Both are paid.")
    middleware = SluiceMiddleware(client, ["add_item", "checkout"])
    agent = create_agent(model, middleware=[middleware])
    ended = _lab.attempt(
        client, "buy", lambda tx: middleware.invoke(tx, agent, {"messages": "Buy a crate, and then a pallet."}), 60
    )
    right = _lab.until(
        lambda: (paid, cart) == ([["crate"], ["pallet"]] if ended == "committed" or lab.control else [], []), 8
    )
    return (
        right,
        "both checkouts made, or an abort with all undone",
        f"{ended}, paid {paid}, unpaid {cart}; the last checkout's answer: {shown[-1:]}",
    )


_lab.main(story)
