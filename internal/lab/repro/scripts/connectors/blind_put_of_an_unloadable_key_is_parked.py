"""B1, B11, N75. A put commits although its key can never be loaded, and is then parked while its workflow's mail goes out.

A store's `load` has the path "/notes/{@record}", which takes one segment, and its put tool takes "{key...}".
`tools check` finds no mistake. A get of "2027/01" fails at the call, as does any other call whose request cannot be made.
But a put is blind, so it commits, and the load that its write needs is refused by Sluice's own template, for good.
--control gets the record first.
"""

import contextlib
import subprocess

from _rig import main, until

import sluice


def test(rig):
    stored, mails = [], []

    def service(r):
        if r.path.startswith("/notes/"):
            return 404, {"error": "no such note"}
        (stored if r.path == "/writes" else mails).append(r.body)
        return 200, {}

    url = rig.serve(service)
    client = rig.cluster(f"""
services.store = {{ url = "{url}", never_refuses = true, done = "2xx" }}
services.mail = {{ url = "{url}", dedupe = "key", key_lifetime = "24h", done = "2xx" }}
records.notes = {{ service = "store", store.path = "/writes", load = {{ path = "/notes/{{@record}}", absent = {{ status = [404], has = ["error"] }} }} }}
[tools]
get = {{ records = "notes", op = "get", key = "{{key...}}" }}
put = {{ records = "notes", op = "put", key = "{{key...}}", value = "value" }}
mail = {{ service = "mail", never_refuses = true, schema.additionalProperties = true, resources = [], request.path = "/messages" }}
""")
    check = subprocess.run([rig.binary, "tools", "check", rig.config], capture_output=True, text=True)
    print(check.stdout, check.stderr)

    def note_and_mail(tx):
        if rig.control:
            tx.call("get", {"key": "2027/01"})
        tx.call("put", {"key": "2027/01", "value": "late"})
        tx.call("mail", {"text": "Your note is saved."})

    committed = False
    with contextlib.suppress(sluice.CallError):
        committed = bool(client.run(note_and_mail, id="note"))
    until(lambda: not committed or mails and (stored or rig.parked()), 15)
    got = f"committed: {committed}, {len(stored)} writes, {len(mails)} mails, {len(rig.parked())} parked"
    return len(stored) == len(mails) == committed, "a write and a mail, or no commit", got


main(test)
