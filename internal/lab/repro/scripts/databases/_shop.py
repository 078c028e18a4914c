"""The services that several scripts share."""

SERVICES = """
[services.carrier]
url = "${STUBS}/carrier"
done.has = ["id"]
refused = { status = [422], has = ["why"] }
dedupe = "key"
key_lifetime = "24h"
remembers_refusals = true

[services.post]
url = "${STUBS}/post"
done.has = ["id"]
dedupe = "key"
key_lifetime = "24h"

[tools.book]
service = "carrier"
decides = true
resources = ["booking/{key}"]
request.path = "/book"

[tools.mail]
service = "post"
never_refuses = true
schema.additionalProperties = true
resources = []
request.path = "/mail"
"""


def start(lab, config, gateways=1, standby=None, lossy="", **schemas):
    """Three replicas, gateways and one server for each schema, which `sluice
    tools check` finds sound. Returns a client and the servers."""
    import database_lab

    import sluice

    lab.stubs()
    dbs = [database_lab.Postgres(lab, name, schema, standby) for name, schema in schemas.items()]
    lab.write_config(
        config
        + SERVICES
        + "".join(
            f'[services.{n}]\ndriver = "postgres"\nurl = "${{PG_{n.upper()}}}"\n'
            + "accept_lost_commits = true\n" * (n in lossy)
            for n in schemas
            if f"[services.{n}]" not in config
        )
    )
    sound, said = lab.prepare_tables()
    assert sound, said
    lab.cluster(gateways)
    return sluice.Client(lab.addr("g1")), *dbs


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


def add_tool(name, collection, field, more=""):
    return f'''
[tools.{name}]
records = "{collection}"
op = "add"
key = "{{key}}"
field = "{field}"
amount = "n"
schema.properties = {{ key.type = "string", n = {{ type = "integer", minimum = 1 }} }}
{more}
'''


def take_tool(name, collection, field):
    return add_tool(name, collection, field, "negate = true\nmin = 0")


def made(lab, op):
    return [e["key"] for e in lab.stub("/state")["effects"] if e["op"] == op]


def attempt(client, id, function, patience=15, **options):
    """Says how a workflow ended."""
    import sluice

    try:
        client.run(function, id=id, give_up_after=patience, **options)
    except sluice.SluiceError as error:
        return f"{type(error).__name__}: {error}"
    return "committed"


def parked(lab):
    import json

    ok, said = lab.cli("parked", "--json")
    assert ok, said
    return json.loads(said).get("parked", [])
