"""No fault. Another worker has stored an event with microseconds and an offset.
TypeScript reads it with z.coerce.date(), as the SDK's own error
advises, and appends an event. The control stores what a Date spells. With
--result, a direct run returns a Date, and its id is run again."""

import subprocess
import sys

from _rig import main

PROGRAM = """
import { App } from "sluice-runtime";
import { z } from "zod";
const app = new App({ gateways: [process.argv[2]] });
const loads = app.records("loads", z.object({ events: z.array(z.object({ at: z.coerce.date() })) }));
try {
  if (process.argv.includes("--result")) {
    for (const _ of [1, 2]) console.log(typeof (await app.run(() => (process.argv.includes("--control") ? 0 : new Date(0)), { id: "eta" })).value);
  } else await app.run(async (tx) => loads.update(tx, "7", { events: [...(await loads.get(tx, "7")).events, { at: new Date(0) }] }));
} catch (error) {
  console.log(error.name);
}
await app.stop();
"""


def test(rig):
    rig.cluster("[records.loads]\n")
    at = "2027-01-01T23:30:00.123Z" if rig.control else "2027-01-02T01:30:00.123456+02:00"
    rig.once("loads.put", key="7", value={"events": [{"at": at}]})
    said = subprocess.check_output([*rig.node(PROGRAM), rig.gateway, *sys.argv[1:]], text=True, timeout=30).split()
    if "--result" in sys.argv:
        return len(set(said)) == 1, "a TypeError, or one type both times", said
    now = rig.once("loads.get", key="7")["events"][0]["at"]
    return now == at, f"the first event still at {at}", now


main(test)
