"""N70. `sluice mcp` adds the required member `workflow` to each tool's schema. For these tools, the schema that it offers
then refuses the very call that the server takes, so a client that validates or decodes by schema cannot make it.
The control has a closed object under a plain $ref, and one under oneOf."""

import asyncio
import json

import jsonschema
from _rig import main
from mcp import Client, StdioServerParameters

CLOSED = {"type": "object", "properties": {"crates": {"type": "integer"}}, "additionalProperties": False}
ONE_OPERATOR = {"type": "object", "minProperties": 1, "properties": {"not": {"$ref": "#/$defs/Filter"}}}
SOUND = {"ref": {"$ref": "#/$defs/Order", "$defs": {"Order": CLOSED}}, "one_of": {"oneOf": [CLOSED]}}
OTHERS = {
    "pattern": {"type": "object", "patternProperties": {"^[a-z]+$": {"type": "integer"}}},
    "escaped_ref": {"$ref": "#/$defs/Partial%3COrder%3E", "$defs": {"Partial<Order>": CLOSED}},
    "anchor": {"$ref": "#Order", "$defs": {"Order": CLOSED | {"$anchor": "Order"}}},
    "ref_into_a_list": {"$ref": "#/$defs/Order/oneOf/0", "$defs": {"Order": {"oneOf": [CLOSED]}}},
    "recursive": {"$ref": "#/$defs/Filter", "$defs": {"Filter": ONE_OPERATOR}},
}


def test(rig):
    schemas = SOUND if rig.control else OTHERS
    config = f'[services.shop]\nurl = "{rig.serve(lambda _: (200, {}))}"\ndedupe = "key"\nkey_lifetime = "24h"\ndone = "2xx"\n'
    for name, schema in schemas.items():
        config += f"""[tools.{name}]
service = "shop"
resources = []
never_refuses = true
request.path = "/orders"
schema = '{json.dumps(schema)}'
"""
    rig.cluster(config)

    async def misfits():
        async with Client(StdioServerParameters(command=rig.binary, args=["mcp", "--gateway", rig.gateway])) as client:
            offered = {tool.name: tool.input_schema for tool in (await client.list_tools()).tools}
            handle, names = (await client.call_tool("begin", {})).structured_content["workflow"], []
            for name in schemas:
                call = {"workflow": handle} | ({"not": {"crates": 1}} if name == "recursive" else {"crates": 1})
                assert (await client.call_tool(name, call)).structured_content["status"] == "held"
                if not jsonschema.Draft202012Validator(offered[name]).is_valid(call):
                    names.append(name)
            return names

    names = asyncio.run(misfits())
    return not names, "each sound call to fit the schema that is offered", f"misfits: {names}"


main(test)
