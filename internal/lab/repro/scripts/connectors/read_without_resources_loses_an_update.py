"""A read tool leaves out resources. Two workflows read 10 and sell 3 and 4. --control names them."""

import threading

from _rig import main, spawn, until


def test(rig):
    stock, sets = {"n": 10}, []

    def answer(r):
        if r.command == "POST":
            stock["n"] = r.body["n"]
            sets.append(r.body["n"])
        return 200, dict(stock)

    named = 'resources = ["stock/{sku}"]\n'
    config = (
        f'[services.s]\nurl = "{rig.serve(answer)}"\ndedupe = "key"\nkey_lifetime = "24h"\ndone.has = ["n"]\n'
        f'[tools.look]\nservice = "s"\ntier = "read"\nrequest = {{ path = "/{{sku}}", done.has = ["n"] }}\n'
        f"{named if rig.control else ''}"
        f'[tools.set]\nservice = "s"\nnever_refuses = true\nschema.properties = {{ sku = {{}}, n = {{}} }}\nrequest.path = "/{{sku}}"\n{named}'
    )
    try:
        client = rig.cluster(config)
    except RuntimeError as refusal:
        return "must say what it reads" in str(refusal), "3 crates, or a refusal of the file", "a refusal"
    both, first = threading.Barrier(2), {3: True, 4: True}

    def sell(count):
        def work(tx):
            left = tx.call("look", {"sku": "crate"})["n"]
            if first.pop(count, False):
                both.wait(20)
            tx.call("set", {"sku": "crate", "n": left - count})

        client.run(work, id=f"sale/{count}")

    for thread in [spawn(sell, 3), spawn(sell, 4)]:
        thread.join(60)
    assert until(lambda: len(sets) == 2, 20), sets
    return stock["n"] == 3, "3 crates", stock["n"]


main(test)
