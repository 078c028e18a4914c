"""A worker with a valid token sends random requests over its stream, for the probe `hostile`. It prints how many were
answered.
"""

import random
import sys
import time

from websockets.exceptions import WebSocketException
from websockets.sync.client import connect

from sluice import sluice_pb2 as pb

gateways, token, seed, seconds = sys.argv[1:]
rng, heard = random.Random(seed), {"lease": [0], "grant": [0], "invocation": [0], "bytes": [b""]}
DEEP = "[" * 5000 + "]" * 5000
JSON = [
    '{"key":"k","value":1}',
    '{"key":"k"}',
    '{"key":"k","value":{"a":[1e999]}}',
    '{"prefix":"k","limit":1000}',
    "{}",
    "{}",
    "null",
    "{",
    DEEP,
    '{"key":"\\ud800"}',
    '{"key":"k","value":"{{sluice:0}}"}',
    '{"key":"k","value":"%s"}' % ("x" * 60000),
    '{"key":"m1","n":1,"memo":"stolen"}',
]
SCHEMAS = [
    "{}",
    "{}",
    "{}",
    '{"$ref":"#"}',
    '{"allOf":[{"$ref":"#"},{"$ref":"#"}]}',
    '{"properties":{"key":true}}',
    '{"pattern":"(a{1000}){1000}"}',
    '{"$ref":"file:///dev/zero"}',
    DEEP,
]
NAMES = ["junk", "junk1", "junk2", "junk-v2", "mail", "docs", ""]
TEXTS = {
    "workflow": ["a", "b", "c", "d", "e", "honest-1", "ann:honest-1", "", "x" * 300],
    "name": NAMES,
    "names": NAMES,
    "schema_json": SCHEMAS,
    "cluster": [""],
    "tool": [
        "junk.put",
        "junk.put",
        "junk.get",
        "junk.find",
        "junk.delete",
        "junk1",
        "junk2",
        "junk1",
        "junk2",
        "mail",
        "docs.put",
    ],
    "tier": ["read", "reversible", "irreversible", "deciding"],
    "scope": ["junk/k", "junk", "junk//"],
    "resources": ["junk/{key}", "junk", "tally"],
    "decline": ["", "", "no"],
}


def value(field):
    if field.type == field.TYPE_STRING:
        return rng.choice(
            TEXTS.get(field.name) or (JSON if field.name.endswith("json") else ["", "x", "\x00", "é" * 3000])
        )
    if field.type == field.TYPE_BYTES:
        return rng.choice([*heard["bytes"][-4:], rng.randbytes(16)])
    if field.type == field.TYPE_BOOL:
        return rng.random() < 0.5
    if field.name in heard and rng.random() < 0.9:
        return rng.choice(heard[field.name][-3:])
    return (
        rng.choice([0, 0, 1, 1, 1, 2, 3])
        if rng.random() < 0.95
        else 2**31 - 1
        if field.type != field.TYPE_UINT64
        else 2**64 - 1
    )


def fill(message):
    """Fills most fields with values that are likely to meet those of other requests."""
    message.SetInParent()
    left_out = [
        field for oneof in message.DESCRIPTOR.oneofs for field in rng.sample(list(oneof.fields), len(oneof.fields) - 1)
    ]
    for field in message.DESCRIPTOR.fields:
        if field in left_out or (
            field.name not in ("workflow", "attempt", "lease", "tool", "name", "arguments_json") and rng.random() < 0.5
        ):
            continue
        held = getattr(message, field.name)
        if hasattr(held, "append"):
            for _ in range(rng.choice([1, 1, 2, 40])):
                fill(held.add()) if field.message_type else held.append(value(field))
        elif field.message_type:
            fill(held)
        else:
            setattr(message, field.name, 1 if field.name == "attempt" and rng.random() < 0.8 else value(field))


def request(id):
    made = pb.Request(id=id)
    if id % 10 == 1:
        made.heartbeat.MergeFrom(pb.Heartbeat(lease=heard["lease"][-1], worker="hostile", level=5))
    elif id == 2:
        made.register.MergeFrom(
            pb.Register(
                slots=4,
                declarations=[
                    {"collection": {"name": "junk"}},
                    *(
                        {
                            "tool": {
                                "name": name,
                                "tier": tier,
                                "schema_json": "{}",
                                "keyed": True,
                                "key_lifetime_ms": 86_400_000,
                                "remembers_refusals": True,
                                "resources": ["junk/all"],
                                "timeout_ms": 300,
                            }
                        }
                        for name, tier in (("junk1", "reversible"), ("junk2", "deciding"))
                    ),
                ],
            )
        )
    else:
        kind = rng.choice(
            [field.name for field in made.DESCRIPTOR.oneofs[0].fields]
            + ["begin", "call", "call", "call", "commit", "return"] * 2
        )
        fill(getattr(made, kind))
    return made


def hear(response):
    if response.HasField("lease"):
        heard["lease"] = [response.lease.id]
    elif response.error.code == pb.Error.LEASE_LOST:
        heard["lease"] = [0]
    heard["grant"] += [assignment.grant for assignment in response.assignments.assignments]
    heard["invocation"] += [response.invoke.id] * response.HasField("invoke")
    heard["bytes"] += filter(
        None, [response.invoke.ticket, response.call.answer.receipt, response.submission.question.key]
    )


end, answered = time.time() + float(seconds), 0
while time.time() < end:
    TEXTS["workflow"][:5] = [f"{rng.random()}" for _ in range(5)]
    try:
        with connect(
            f"ws://{rng.choice(gateways.split(','))}/v1/Work",
            additional_headers={"Authorization": "Bearer " + token},
            max_size=None,
            proxy=None,
        ) as stream:
            stream.recv(5)
            for id in range(1, 400):
                stream.send(pb.WorkRequest(requests=[request(id)]).SerializeToString())
                try:
                    while True:
                        for response in pb.WorkResponse.FromString(stream.recv(0.002)).responses:
                            hear(response)
                            answered += 1
                except TimeoutError:
                    pass
    except (WebSocketException, OSError):
        time.sleep(0.05)
print(answered)
