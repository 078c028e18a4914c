"""A worker's token has `orders.*`, or `orders.get` and `orders.find`, as the guide to records says. It can get a record,
but each search fails with UNKNOWN_TOOL.
--control: the tokens have `*`."""

import _lab
from launch import CONTROL, compare


def story():
    file = f"{_lab.TMP}/tokens.toml"

    def token(*words):
        return _lab.run(_lab.NEW, "token", file, *words).stdout.strip()

    operator = token("ops", "operator")
    workers = [
        token(name, "worker", "--tools", "*" if CONTROL else tools)
        for name, tools in [("writer", "orders.*"), ("reader", "orders.get,orders.find")]
    ]
    c = _lab.Cluster("[records.orders]\n", flags=["--tokens", file], env={"SLUICE_TOKEN": operator})

    def find(worker):
        attempt = c.post("Begin", token=worker, workflow="report")["attempt"]
        told = c.post("Call", token=worker, workflow="report", attempt=attempt, tool="orders.find", arguments={})
        return told.get("text") or told["answer"]["kind"]

    return compare(["OK", "OK"], [find(worker) for worker in workers])


_lab.main(story)
