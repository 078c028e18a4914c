"""A model opens a ticket, closes it and opens it again. The workflow commits with the ticket closed, in all four adapters.

The function sets a record and sends a mail, so its third call is answered as a repeat. Nothing notices that the record
which it wrote has been overwritten since. --control leaves the mail out.
"""

import json

import _models
import _rig
from launch import CONTROL

import sluice

JS = """
const tickets = app.records("tickets", z.string());
const mail = app.irreversible("mail_ts", z.object({ text: z.string() }), () => null, { neverRefuses: true, dedupe: "none", resources: [] });
const setStatus = app.transactional("set_status", z.object({ status: z.string() }), async (tx, { status }) => {
  await tickets.set(tx, "vercel", status);
  if (!control) await mail(tx, { text: `Your ticket is ${status}` });
  return `The ticket is ${status}`;
});
const calls = ["open", "closed", "open"].map((status) => ["set_status", { status }]);
const told = await app.run((tx) => runAgent(tx, [setStatus], calls)).then(() => "committed", String);
await app.stop();
console.log(JSON.stringify(told));
"""


def trial():
    app = sluice.App(gateway := _rig.dev())
    tickets = app.records("tickets", str)

    @app.irreversible(never_refuses=True, dedupe="none", resources=[])
    def mail(text: str) -> None:
        print(text)

    @app.transactional
    def set_status(tx, ticket: str, status: str) -> str:
        tickets.set(tx, ticket, status)
        if not CONTROL:
            mail(tx, f"Your ticket {ticket} is {status}")
        return f"The ticket is {status}"

    def script(messages):
        calls = [json.dumps({"ticket": messages[0]["content"], "status": s}) for s in ("open", "closed", "open")]
        return [*([("set_status", call)] for call in calls), "Done."][len(messages) // 2]

    url = _models.serve(script)
    for name in _models.FRAMEWORKS:
        try:
            app.run(lambda tx: bool(_models.run_agent(tx, name, url, [set_status], name)))
        except sluice.AbortedError as error:
            print(name, error)
    print("vercel:", _rig.output(_rig.node_command(_models.VERCEL + JS), gateway, str(CONTROL)))
    wrong = {name: s for name, s in app.run(lambda tx: tickets.find(tx)).value.items() if s != "open"}
    return "each ticket open, or its workflow aborted", wrong or "each ticket open, or its workflow aborted"


_rig.main(trial)
