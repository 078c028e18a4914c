"""The services that several scripts share."""

SERVICES = """
[services]
a = { driver = "postgres", url = "${PG_A}" }
carrier = { url = "${STUBS}/venue", done.has = ["id"], refused = { status = [422], has = ["why"] }, dedupe = "key", key_lifetime = "24h", remembers_refusals = true, timeout = "30s" }
post = { url = "${STUBS}/post", done.has = ["id"], dedupe = "key", key_lifetime = "24h" }

[tools.book]
service = "carrier"
decides = true
resources = ["booking/{key}"]
request.path = "/pay"

[tools.mail]
service = "post"
never_refuses = true
schema.additionalProperties = true
resources = []
request.path = "/mail"
"""


def start(lab, schema, config):
    """Three replicas, a gateway and one database, which `sluice tools check` finds sound."""
    import database_lab

    import sluice

    lab.stubs()
    db = database_lab.Postgres(lab, "a", schema)
    lab.write_config(SERVICES + config)
    sound, said = lab.prepare_tables()
    assert sound, said
    print(said.splitlines()[-1].split(": ")[-1])
    lab.cluster()
    return db, sluice.Client(lab.addr("g1"))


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


def made(lab, op):
    return [e["key"] for e in lab.stub("/state")["effects"] if e["op"] == op]


def arrived(lab, op):
    return lab.stub("/state")["arrivals"].count(op)
