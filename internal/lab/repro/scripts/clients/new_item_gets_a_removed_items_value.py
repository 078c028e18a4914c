"""A program replaces a list's item with a new one, {id: 9, state: "open"}. It is stored as {id: 9, state: "cancelled"}.

A newer worker had stored "cancelled", which this worker's tolerant type reads as "open". The new item is matched with the
removed one by its place, and takes its stored text. An explicit update of a nested member to "open" is dropped likewise.
--control stores "done", which the type knows.
"""

import enum

import _rig
import pydantic
from launch import CONTROL

import sluice

JS = """import { App } from "sluice-runtime"; import { z } from "zod";
const app = new App({ gateways: [process.argv[2]] }), Leg = z.object({ id: z.int(), state: z.enum(["open", "done"]).catch("open") });
const trips = app.records("trips", z.object({ legs: z.array(Leg), next: Leg })), leg = { id: 9, state: "open" };
await app.run((tx) => trips.update(tx, "a", { legs: [leg], next: leg }));
await app.stop();
console.log(1);
"""


class State(enum.StrEnum):
    OPEN, DONE = "open", "done"

    @classmethod
    def _missing_(cls, value):
        return cls.OPEN


class Leg(pydantic.BaseModel, frozen=True):
    id: int
    state: State


class Trip(pydantic.BaseModel, frozen=True):
    legs: list[Leg]
    next: Leg


def trial():
    newer, app = sluice.App(gateway := _rig.dev()), sluice.App(gateway)
    raw, trips = newer.records("trips", dict), app.records("trips", Trip)
    old, new = {"id": 2, "state": "done" if CONTROL else "cancelled"}, {"id": 9, "state": "open"}
    newer.run(lambda tx: [raw.set(tx, key, {"legs": [old], "next": old}) for key in "ab"])
    _rig.output(_rig.node_command(JS), gateway)
    app.run(lambda tx: trips.update(tx, "b", legs=[Leg(**new)], next=Leg(**new)))
    got = newer.run(lambda tx: [tx.call("trips.get", {"key": key}) for key in "ab"]).value
    return [{"legs": [new], "next": new}] * 2, got


_rig.main(trial)
