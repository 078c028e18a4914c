"""B12, D46, D48, N100. A release renames a member of a reversible function's result. It is admitted, and reads old results as empty.

Two orders are charged, and wait for a person. A release renames the result's `id` to `charge_id`. The guide says that such a worker is
refused while the old function is owed calls. It is admitted. One order is cancelled, and the new undo is handed the old result.
Go and TypeScript refund no charge and report success, so nothing is parked. Python parks the refund.
The other order is answered, and keeps its charge. Go and TypeScript commit it with an empty charge id.
--control deploys a release that keeps the name.
With --untyped TypeScript declares no result: see untyped_result_strands_a_refund.py.
"""

import json
import sys

import _rig
from launch import CONTROL
from processes import until

GO = """package main
import ("bytes"; "context"; "encoding/json"; "fmt"; "log"; "net/http"; "os"; "time"; "sluice/client")
type In struct { Order string `json:"order"` }
type Old struct { ID string `json:"id"` }
type New struct { ID string `json:"charge_id"` }
func ask(path string, id string) error {
	body, _ := json.Marshal(id)
	_, err := http.Post(os.Args[2]+path, "application/json", bytes.NewReader(body))
	return err
}
func serve[Charge Old | New]() {
	var app client.App
	tool := client.Tool{Name: "charge_go", Resources: []string{"pay/{order}"}, Keyed: true, KeyLifetime: 24 * time.Hour, UndoLeavesTrace: new(false)}
	charge := client.Reversible(&app, tool, func(_ context.Context, in In) (Charge, error) { return Charge(Old{"ch_" + in.Order}), ask("/charge", "ch_"+in.Order) },
		func(_ context.Context, made Charge, _ In) error { return ask("/refund", Old(made).ID) })
	c, err := app.Start(context.Background(), client.Config{Gateways: []string{os.Args[1]}})
	if err != nil { log.Fatal(err) }
	order := client.Handle(func(ctx context.Context, tx *client.Tx, in In) (string, error) {
		made, err := charge.Call(ctx, tx, in)
		if err == nil { _, err = client.Pause[bool](ctx, tx, "ship it?") }
		return Old(made).ID, err
	})
	if _, err := c.Serve(context.Background(), map[string]client.Handler{"go": order}, 10); err != nil { log.Fatal(err) }
	fmt.Println("I am up")
	select {}
}
func main() { if os.Args[3] == "id" { serve[Old]() } else { serve[New]() } }
"""
TS = """import { App } from "sluice-runtime"; import { z } from "zod";
const [, , gateway, url, name] = process.argv, app = new App({ gateways: [gateway] }), In = z.object({ order: z.string() });
const ask = (path, id) => fetch(url + path, { method: "POST", body: JSON.stringify(`${id}`) }).then(() => {});
const charge = app.reversible("charge_ts", In, async ({ order }) => (await ask("/charge", `ch_${order}`), { [name]: `ch_${order}` }),
  { undo: (made) => ask("/refund", made[name]), undoLeavesTrace: false, dedupe: "key", keyLifetimeMs: 864e5, resources: ["pay/{order}"], ...RETURNS });
app.workflow("ts", In, async (tx, input) => { const made = await charge(tx, input); tx.pause("ship it?"); return `${made[name]}`; });
await app.start(); console.log("I am up");
"""
PYTHON = """
import json, sys, time, urllib.request, pydantic, sluice
app, url, name = sluice.App(sys.argv[1]), *sys.argv[2:]
Charge = pydantic.create_model("Charge", **{name: (str, ...)})

def refund(made: Charge, order: str) -> None:
    urllib.request.urlopen(url + "/refund", json.dumps(getattr(made, name)).encode())

@app.reversible(undo=refund, undo_leaves_trace=False, dedupe="key", key_lifetime=86400, resources=["pay/{order}"])
def charge_python(order: str) -> Charge:
    urllib.request.urlopen(url + "/charge", json.dumps(f"ch_{order}").encode())
    return Charge(**{name: f"ch_{order}"})

@app.workflow
def python(tx, order: str) -> str:
    made = charge_python(tx, order)
    tx.pause("ship it?")
    return getattr(made, name)

with app:
    print("I am up", flush=True)
    time.sleep(600)
"""
UNTYPED = "--untyped" in sys.argv
TS = TS.replace("RETURNS", "{}" if UNTYPED else "{ returns: z.object({ [name]: z.string() }) }")


def trial():
    standing, refunds = set(), []

    def bank(method, path, headers, body):  # like most, it takes the refund of what is not there as done
        standing.add(json.loads(body)) if path == "/charge" else (
            standing.discard(json.loads(body)),
            refunds.append(json.loads(body)),
        )
        return 200, {}

    commands = {"go": _rig.go_command(GO), "ts": _rig.node_command(TS), "python": _rig.python_command(PYTHON)}
    gateway, url = _rig.Cluster().gateway, _rig.service(bank)

    def status(id):
        return _rig.post(gateway, "GetSubmission", {"workflow": id, "wait_ms": 8000})

    def start(language, name, log):
        worker = _rig.spawn([*commands[language], gateway, url, name], log)
        assert until(lambda: worker.poll() is not None or "I am up\n" in _rig.tail(log), 40)
        return worker

    for language in commands:
        old = start(language, "id", f"{language}1.log")
        for id in f"{language}_no", f"{language}_yes":
            _rig.post(gateway, "Submit", {"workflow": id, "name": language, "input": {"order": id}})
            assert status(id).get("state") == "PAUSED", _rig.tail(f"{language}1.log")
        if start(language, "id" if CONTROL else "charge_id", f"{language}2.log").poll() is None:
            print(language, "admitted the new release")
            old.kill(), old.wait()
    until(lambda: "connected  3 workers" in _rig.cli(gateway, "status"), 15)
    assert len(standing) == 6
    for language in commands:
        assert _rig.post(gateway, "Steer", {"workflow": f"{language}_no", "action": "CANCEL"})["state"] == "FAILED"
        _rig.post(
            gateway,
            "Steer",
            {
                "workflow": f"{language}_yes",
                "action": "ANSWER",
                "key": status(f"{language}_yes")["question"]["key"],
                "answer": True,
            },
        )
    results = {
        language: status(f"{language}_yes").get("outcome", {}).get("result", "(no commit)") for language in commands
    }
    until(lambda: len(standing) == 3, 8)
    print("refunds were asked for", refunds)
    print(_rig.cli(gateway, "parked"))
    if UNTYPED:
        assert all(id.startswith(("ch_", "(no commit)")) for id in [*refunds, *results.values()]), "an id is empty"
    return ([], {language: f"ch_{language}_yes" for language in commands}), (
        sorted(id for id in standing if id.endswith("no")),
        results,
    )


_rig.main(trial)
