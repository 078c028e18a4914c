"""Tells the cluster what a held function returns, since a placeholder may quote only that."""

import copy
from typing import Any


def schema_of_whole(schema: dict[str, Any]) -> dict[str, Any]:
    """Takes the schema by which a value is read. A result is sent whole, so it also has each field with a default."""
    whole = copy.deepcopy(schema)
    for part in (whole, *whole.get("$defs", {}).values()):
        if filled := [name for name, field in part.get("properties", {}).items() if "default" in field]:
            part["required"] = [*part.get("required", ()), *filled]
    return whole
