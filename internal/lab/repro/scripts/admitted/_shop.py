"""A stub that stands for a carrier, a mail service and a shop, and pieces of configuration."""

import threading

import _lab


class Services:
    """Takes POST /OP once for each key, and refuses a body with "refuse". While
    `slow` is set, /book takes effect and withholds its answer."""

    def __init__(self):
        self.effects, self.slow, self.handlers, seen, lock = [], False, {}, {}, threading.Lock()

        def answer(path, headers, body):
            op, key = path.strip("/"), headers["Idempotency-Key"]
            with lock:
                if key not in seen and body.get("refuse"):
                    seen[key] = 422, {"why": "no truck"}
                elif key not in seen:
                    self.effects.append((op, body))
                    seen[key] = (
                        200,
                        {"id": f"{op}-{len(self.made(op))}"}
                        | (self.handlers[op](body) or {} if op in self.handlers else {}),
                    )
            _lab.until(lambda: not (op == "book" and self.slow), 170, 0.05)
            return seen[key]

        self.url = _lab.serve(answer)
        self.config = (
            "".join(
                f'''
[services.{name}]
url = "{self.url}"
timeout = "60s"
done.has = ["id"]
refused = {{ status = [422], has = ["why"] }}
dedupe = "key"
key_lifetime = "24h"
remembers_refusals = true
'''
                for name in ("carrier", "web")
            )
            + """
[tools.book]
service = "carrier"
decides = true
resources = ["booking/{key}"]
request.path = "/book"

[tools.mail]
service = "web"
never_refuses = true
schema.additionalProperties = true
resources = []
request.path = "/mail"

[tools.charge]
service = "web"
tier = "reversible"
undo_leaves_trace = false
resources = ["card/{key}"]
request.path = "/charge"
undo.path = "/refund"
"""
        )

    def made(self, op):
        return [body.get("key") for name, body in self.effects if name == op]

    def charges(self):
        return len(self.made("charge")) - len(self.made("refund"))


def record_tools(*collections):
    return "".join(
        f'''
[tools.get_{c}]
records = "{c}"
op = "get"
key = "{{key}}"

[tools.put_{c}]
records = "{c}"
op = "put"
key = "{{key}}"
value = "value"
'''
        for c in collections
    )


def take_tool(name, collection, field):
    return f'''
[tools.{name}]
records = "{collection}"
op = "add"
key = "{{key}}"
field = "{field}"
amount = "n"
negate = true
min = 0
schema.properties = {{ key.type = "string", n = {{ type = "integer", minimum = 1 }} }}
'''


def brief(parked):
    return [f"{p.get('workflow')}: {p.get('reason', '')[:150]}" for p in parked]
