"""B1, B11, N74. Sluice stores a record that it can never load again, and the next put of it is parked after its commit.

`max_arguments` is raised to 1 MiB, and the store keeps the default `max_answer` of 256 KiB. Neither the configuration
nor a put of 300 KB is refused. Once the cluster has forgotten the record, its load is too long. A put of a short value
then commits blindly and is parked, while its mail goes out. --control raises `max_answer` too.
"""

import contextlib
import time

from _rig import main, until

import sluice


def test(rig):
    note, mails = {"key": "1", "version": 0, "value": None}, []

    def service(r):
        if r.path == "/writes":
            for write in r.body["writes"]:
                note.update(version=write["version"] + 1, value=write["value"])
        elif r.path == "/messages":
            mails.append(r.body)
        return 200, note if r.command == "GET" else {}

    url = rig.serve(service)
    client = rig.cluster(f"""
runtime = {{ max_arguments = 1048576, record_memory = "1s" }}
services.store = {{ url = "{url}", never_refuses = true, done = "2xx" {", max_answer = 1048576" if rig.control else ""} }}
services.mail = {{ url = "{url}", dedupe = "key", key_lifetime = "24h", done = "2xx" }}
records.notes = {{ service = "store", store.path = "/writes", load = {{ path = "/notes/{{@record}}", absent = {{ status = [404], has = ["error"] }} }} }}
[tools]
put = {{ records = "notes", op = "put", key = "{{key}}", value = "value" }}
mail = {{ service = "mail", never_refuses = true, schema.additionalProperties = true, resources = [], request.path = "/messages" }}
""")
    with contextlib.suppress(sluice.CallError):
        rig.once("put", key=1, value="x" * 300_000)
        assert until(lambda: note["value"], 15)
    time.sleep(4)

    def shorten_and_mail(tx):
        tx.call("put", {"key": 1, "value": "short"})
        tx.call("mail", {"text": "Your note is saved."})

    committed = False
    with contextlib.suppress(sluice.CallError):
        committed = bool(client.run(shorten_and_mail, id="shorten"))
    until(lambda: not committed or mails and (note["value"] == "short" or rig.parked()), 15)
    stored = note["value"] == "short"
    got = f"committed: {committed}, stored: {stored}, {len(mails)} mails, parked: {[p['reason'] for p in rig.parked()]}"
    return stored == len(mails) == committed, "a write and a mail, or no commit", got


main(test)
