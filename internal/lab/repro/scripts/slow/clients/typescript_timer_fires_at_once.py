"""In JavaScript, a stage with `timeoutMs: null` times out after 1 ms, and a workflow with a misspelt `delay` starts at once. Neither is an error.

--control leaves the timeout out, and spells delayMs.
"""

import _rig
from launch import CONTROL

PROGRAM = """
import { App, SIGNAL } from "sluice-runtime";
import { z } from "zod";
const app = new App({ gateways: [process.argv[2]] }), control = process.argv[3] === "True", week = 7 * 86400_000;
const settle = app.workflow("settle", z.object({}), async (tx, _) => (tx.woke.timedOut ? "refunded" : "signed"));
const remind = app.workflow("remind", z.object({}), async (tx, _) => "reminded");
const terms = JSON.parse(control ? "{}" : '{"limitMs": null}');
const early = async (starting) => (await starting.then((handle) => handle.status(2000), () => undefined))?.state === "COMMITTED";
await app.start();
console.log(JSON.stringify({
  timedOut: await early(settle.start({}, { after: SIGNAL, timeoutMs: terms.limitMs })),
  started: await early(remind.start({}, control ? { delayMs: week } : { delay: week })),
}));
process.exit();
"""
_rig.main(
    lambda: (
        {"timedOut": False, "started": False},
        _rig.output(_rig.node_command(PROGRAM), _rig.Cluster().gateway, CONTROL),
    )
)
