"""A configuration with an HTTP store that decides."""

CONFIG = """
[services]
shop = { url = "${STUBS}/shop", decide = { path = "/decide" }, key_lifetime = "24h" }
mail = { url = "${STUBS}/post", dedupe = "key", key_lifetime = "24h", done = { has = ["id"] } }
[records]
ds = { service = "shop", load = { path = "/dload/ds/{@record}", absent = { status = [404], has = ["error"] } } }
[tools]
get = { records = "ds", op = "get", key = "{key}" }
put = { records = "ds", op = "put", key = "{key}", value = "value" }
add = { records = "ds", op = "add", key = "{key}", field = "n", amount = "n" }
take = { records = "ds", op = "add", key = "{key}", field = "n", amount = "n", negate = true, min = 0 }
mail = { service = "mail", never_refuses = true, schema.additionalProperties = true, resources = [], request = { path = "/mail" } }
"""
