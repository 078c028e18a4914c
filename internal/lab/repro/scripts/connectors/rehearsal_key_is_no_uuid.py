"""A store that decides keeps its verdicts under a uuid. A workflow puts 5, and
is refused a take of 9, which it handles.
Sluice first rehearses the put under a key that is no UUID. The control takes 3, and so needs no rehearsal."""

import uuid

from _rig import main


def test(rig):
    import sluice

    records, odd = {}, []

    def store(r):
        if r.command == "GET":
            return (200, {"value": records["7"]}) if records else (404, {"error": "absent"})
        key, state = r.headers["Idempotency-Key"], dict(records)
        try:
            uuid.UUID(key)
        except ValueError:
            odd.append(key)
            return 400, {"error": "the key must be a UUID"}
        for i, s in enumerate(r.body["steps"]):
            found = state.get(s["key"])
            n = (found or 0) + s.get("amount", 0)
            if (
                s["op"] == "expect"
                and found != s["value"]
                or s["op"] in ("add", "check")
                and (s.get("min", n) <= n <= s.get("max", n)) != s["granted"]
            ):
                return 200, {"key": key, "verdict": "stale", "step": i + 1, "found": found}
            if s["op"] == "put" or s["op"] == "add" and s["granted"]:
                state[s["key"]] = s.get("value", n)
        records.update(state)
        return 200, {"key": key, "verdict": "accepted"}

    client = rig.cluster(f"""
[services.inventory]
url = "{rig.serve(store)}"
decide.path = "/decisions"
key_lifetime = "24h"
retry_timeout = "5s"
[records.stock]
service = "inventory"
load = {{ path = "/records/{{@record}}", absent = {{ status = [404], body.error = "absent" }} }}
[tools]
put = {{ records = "stock", op = "put", key = "{{sku}}", value = "qty" }}
take = {{ records = "stock", op = "add", key = "{{sku}}", amount = "qty", negate = true, min = 0 }}
""")

    def count_and_ship(tx):
        tx.call("put", {"sku": "7", "qty": 5})
        try:
            tx.call("take", {"sku": "7", "qty": 3 if rig.control else 9})
        except sluice.RefusedError:
            pass

    try:
        client.run(count_and_ship, id="order")
        ending = "a commit"
    except sluice.SluiceError as error:
        ending = repr(error)
    return (
        ending == "a commit" and not odd,
        "a commit, and only UUIDs as keys",
        f"{ending}, and {len(odd)} keys such as {odd[:1]}",
    )


main(test)
