"""A configuration with a venue whose holds expire, a card and a mail service."""

CONFIG = """
[services]
arena = { url = "${STUBS}/arena", @RATE@ done = { has = ["id"] }, refused = { status = [422], has = ["why"] }, timeout = "1s", clock_error = "100ms", dedupe = "key", key_lifetime = "24h", remembers_refusals = true }
mail = { url = "${STUBS}/post", dedupe = "key", key_lifetime = "24h", done = { has = ["id"] } }
[tools]
hold = { service = "arena", tier = "reversible", undo_leaves_trace = false, lifetime = "@LIFE@s", late_undo = "send", request = { path = "/ehold" }, undo = { path = "/undo", body = { id = "{@result.id}" } } }
buy = { service = "arena", resources = ["seat/{key}"], hold = "hold", may_refuse = true, schema.additionalProperties = true, request = { path = "/ebook", body = { key = "{key}", hold = "{@hold.id}" } } }
mail = { service = "mail", never_refuses = true, schema.additionalProperties = true, resources = [], request = { path = "/mail" } }
"""


def start(lab, life, rate=0, more="", gateways=1):
    lab.stubs(), lab.stub("/set", lifetime=life, delay=0.05)
    lab.write_config(CONFIG.replace("@LIFE@", str(life)).replace("@RATE@", f"rate = {rate}," if rate else "") + more)
    print(lab.cli("tools", "check", lab.dir / "sluice.toml")[1].splitlines()[-1])
    lab.cluster(gateways)
