"""`tools import` drafts, with no note, a JSON Patch operation that it then sends
as application/json, so the committed call is refused with 415.
With --path, two path parameters whose names differ only in punctuation get one
value. The control has plain JSON, and distinct names."""

import json
import subprocess
import sys

from _rig import main, until


def test(rig):
    seen, media, first = (
        [],
        "application/json" + "-patch+json" * (not rig.control),
        "owner" if rig.control else "user.id",
    )
    url = rig.serve(
        lambda r: (
            seen.append((r.path, r.headers["Content-Type"]))
            or (200 if r.headers["Content-Type"] in (media, None) else 415, {})
        )
    )
    spec = {
        "openapi": "3.0.0",
        "servers": [{"url": url}],
        "paths": {
            "/orders/{id}": {
                "patch": {"operationId": "patch", "requestBody": {"content": {media: {"schema": {"type": "array"}}}}}
            },
            f"/users/{{{first}}}/friends/{{user_id}}": {"delete": {"operationId": "unfriend"}},
        },
    }
    draft = subprocess.check_output(
        [rig.binary, "tools", "import", "shop", "--openapi", rig.write("spec.json", json.dumps(spec))], text=True
    )
    if "Left out" in draft:
        return True, "a right request, or a note", "a note"
    rig.cluster(draft.replace("\ndedupe =", "\nmay_refuse = true\ndedupe ="))
    if "--path" in sys.argv:
        rig.once("unfriend", **({"owner": 1, "user_id": 2} if rig.control else {"user_id": 1, "user_id_2": 2}))
        wanted = ("/users/1/friends/2", None)
    else:
        rig.once("patch", id=7, body=[{"op": "remove", "path": "/note"}])
        wanted = ("/orders/7", media)
    assert until(lambda: seen, 10)
    return seen == [wanted], wanted, f"{seen}, and {len(until(rig.parked, 2))} parked"


main(test)
