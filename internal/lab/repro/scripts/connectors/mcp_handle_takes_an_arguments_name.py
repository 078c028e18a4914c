"""N69. Two tools have an argument named `workflow`. One declares it under a $ref, and the other has no schema and uses it
in its path. `sluice mcp` does not rename its handle to `sluice_workflow`, so neither tool can be called at all.
In the control both declare it at the top of their schemas."""

import json

from _rig import main

SCHEMA = {"type": "object", "properties": {"workflow": {"type": "string"}}, "required": ["workflow"]}


def test(rig):
    top, under_ref = json.dumps(SCHEMA), json.dumps({"$ref": "#/$defs/Run", "$defs": {"Run": SCHEMA}})
    rig.cluster(f"""
[services.ci]
url = "{rig.serve(lambda _: (200, {}))}"
dedupe = "key"
key_lifetime = "24h"
done = "2xx"
[tools.run]
service = "ci"
resources = []
never_refuses = true
request.path = "/runs"
schema = '{top if rig.control else under_ref}'
[tools.dispatch]
service = "ci"
resources = []
never_refuses = true
request.path = "/workflows/{{workflow}}/dispatches"
{f"schema = '{top}'" if rig.control else "schema.additionalProperties = true"}
""")
    call, failures = rig.mcp(), {}
    handle = call("begin")["workflow"]
    for tool in "run", "dispatch":
        answers = call(tool, sluice_workflow=handle, workflow="deploy"), call(tool, workflow=handle)
        if answers[0]["status"] != "held":
            failures[tool] = [answer["message"][:80] for answer in answers]
    return not failures, "both calls to be held", failures or "that"


main(test)
