"""Speaks to a gateway of 0.2.0, which has a list of unset fields inside the JSON: see api/sluice.proto."""

from typing import Any

from .. import sluice_pb2 as pb
from .._values.json import decode, encode
from .._values.unset import is_unset_list

MEMBER = "$unset"


def embeds_unset(welcome: pb.Welcome) -> bool:
    return not welcome.level


def embed_unset(request: pb.Request) -> pb.Request:
    """Leaves the request as it is, since it may be sent to a newer gateway next."""
    if not any(message.unset_json for message, _ in _carriers(request)):
        return request
    request = pb.Request.FromString(request.SerializeToString())
    for message, field in _carriers(request):
        if message.unset_json:
            setattr(message, field, encode({MEMBER: decode(message.unset_json), **decode(getattr(message, field))}))
            message.unset_json = ""
    return request


def extract_unset(response: pb.Response) -> None:
    carriers: list[tuple[Any, str]] = [(response.invoke, "arguments_json")]
    carriers += [(assignment, "input_json") for assignment in response.assignments.assignments]
    for message, field in carriers:
        document = decode(text) if MEMBER in (text := getattr(message, field)) else None
        if isinstance(document, dict) and is_unset_list(document.get(MEMBER)):
            message.unset_json = encode(document.pop(MEMBER))
            setattr(message, field, encode(document, ordered=True))


def _carriers(request: pb.Request) -> list[tuple[Any, str]]:
    """Lists the messages that may have a list, each with the field of its JSON."""
    match request.WhichOneof("body"):
        case "call":
            return [(call, "arguments_json") for call in (request.call, *request.call.made)]
        case "note":
            return [(call, "arguments_json") for call in request.note.made]
        case "commit":
            calls: list[tuple[Any, str]] = [(call, "arguments_json") for call in request.commit.made]
            return calls + [(submission, "input_json") for submission in request.commit.submissions]
        case "submit":
            return [(request.submit, "input_json")]
        case "return":
            return [(getattr(request, "return"), "value_json")]
    return []


def has_expect(level: int) -> bool:
    return level >= 4


def has_submitted_branches(level: int) -> bool:
    return level >= 4


def drops_needless_unset(level: int) -> bool:
    """A gateway of 0.2.0 would pass the list on to a tool that is no hosted function."""
    return level >= 4


def has_snapshots(level: int) -> bool:
    """A gateway of 0.2.0 would take a snapshot for any other workflow, and let it write."""
    return level >= 4


def has_stages(level: int) -> bool:
    """A gateway of 0.2.0 would take a stage for any other submission, and run it at once."""
    return level >= 4


def may_hold_text_bytes(lease: pb.Lease) -> bool:
    """Python's SDK of 0.2.0 stored bytes as text, and b"PAID" is base64 too. Nothing tells the two apart."""
    return lease.level < 4 or lease.has_been_at_level3
