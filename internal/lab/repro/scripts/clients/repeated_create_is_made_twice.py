"""A model repeats open_invoice("ada", 500) after it has put a note on the customer. Two invoices commit, through all four adapters.

The function reads the customer, and writes an invoice under a new id from a step. It has not read what it wrote, so it is
taken for a setter that "cannot add to the first". --control leaves the note out.
"""

import uuid

import _models
import _rig
from launch import CONTROL

import sluice

JS = """
const customers = app.records("customers", z.record(z.string(), z.any())), invoices = app.records("invoices", z.record(z.string(), z.any()));
const newId = app.recorded("new_id", z.object({}), () => crypto.randomUUID());
const open = app.transactional("open_invoice", z.object({ customer: z.string(), cents: z.int() }), async (tx, { customer, cents }) => {
  const { city } = await customers.get(tx, customer), id = await newId(tx, {});
  await invoices.set(tx, `${customer}/${id}`, { cents, city });
  return id;
});
const note = app.transactional("note", z.object({ customer: z.string() }), (tx, { customer }) => customers.update(tx, customer, { note: "invoiced" }));
const twice = ["open_invoice", { customer: "vercel", cents: 500 }];
const told = await app.run((tx) => runAgent(tx, [open, note], control ? [twice, twice] : [twice, ["note", { customer: "vercel" }], twice])).then(() => "committed", String);
await app.stop();
console.log(JSON.stringify(told));
"""


def trial():
    app = sluice.App(gateway := _rig.dev())
    customers, invoices = app.records("customers", dict), app.records("invoices", dict)

    @app.recorded
    def new_id() -> str:
        return uuid.uuid4().hex

    @app.transactional
    def open_invoice(tx, customer: str, cents: int) -> str:
        city, id = customers.get(tx, customer)["city"], new_id(tx)
        invoices.set(tx, f"{customer}/{id}", {"cents": cents, "city": city})
        return id

    @app.transactional
    def note(tx, customer: str) -> None:
        customers.update(tx, customer, note="invoiced")

    def script(messages):
        who = messages[0]["content"]
        twice = [("open_invoice", '{"customer": "%s", "cents": 500}' % who)]
        between = [] if CONTROL else [[("note", '{"customer": "%s"}' % who)]]
        return [twice, *between, twice, "Done."][len(messages) // 2]

    url, names = _models.serve(script), [*_models.FRAMEWORKS, "vercel"]
    app.run(lambda tx: [customers.set(tx, name, {"city": "Hull"}) for name in names])
    for name in _models.FRAMEWORKS:
        try:
            app.run(lambda tx: bool(_models.run_agent(tx, name, url, [open_invoice, note], name)))
        except sluice.AbortedError as error:
            print(name, error)
    print("vercel:", _rig.output(_rig.node_command(_models.VERCEL + JS), gateway, str(CONTROL)))
    counts = {name: len(app.run(lambda tx: invoices.find(tx, prefix=f"{name}/")).value) for name in names}
    print(counts)
    return "at most one invoice each", counts if max(counts.values()) > 1 else "at most one invoice each"


_rig.main(trial)
