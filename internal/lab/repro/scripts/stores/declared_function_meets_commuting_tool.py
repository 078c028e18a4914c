"""D48. A configured held tool, `log`, commutes with itself, and eight of its
calls are owed. A worker then starts with a new irreversible
function on the same kind of resource. In the control that function names another kind."""

import database_lab

CONFIG = """
[services]
audit = { url = "${STUBS}/audit", dedupe = "key", key_lifetime = "24h", done = { has = ["id"] }, rate = 1 }
[tools]
log = { service = "audit", never_refuses = true, schema.additionalProperties = true, resources = ["order/{key}"], commutes_with = ["log"], request = { path = "/log" } }
"""


def story(lab, control):
    import sluice

    lab.stubs(), lab.write_config(CONFIG), lab.cluster()
    with sluice.App([lab.addr("g1")]) as app:
        for i in range(8):
            app.run(lambda tx: tx.call("log", {"key": f"o{i}"}) and None)
    new = sluice.App([lab.addr("g1")])

    @new.irreversible(
        never_refuses=True, dedupe="key", key_lifetime=86400, resources=["other/{key}" if control else "order/{key}"]
    )
    def ship(key: str) -> None:
        pass

    try:
        with new:
            got = "it starts"
    except Exception as error:
        got = repr(error)
    database_lab.until(lambda: lab.stub("/count")["n"] == 8, 15)
    got += f", {lab.stub('/count')['n']} are delivered, and parked are {lab.ask('ListParked').get('parked')}"
    want = "it starts, 8 are delivered, and parked are []"
    return got == want, want, got


database_lab.main(story)
