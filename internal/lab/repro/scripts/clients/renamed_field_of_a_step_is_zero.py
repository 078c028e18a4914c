"""N107, N39, N47. New code resumes a workflow, reads a step's recorded 4,200 as 0, and commits that.

A step works out a refund, and the workflow waits for a person. Meanwhile a release renames the field of the step's
result. The SDKs run a step again if its record no longer fits its type, but they ignore a member that the type lacks.
So the record {"cents": 4200} fits, and the new field gets Go's zero or Python's default. A submitted input with such a
member is refused as unfit. --control deploys a release that keeps the name.
"""

import sys
import time

import _rig
from launch import CONTROL

import sluice

GO = """package main
import ("context"; "log"; "os"; "sluice/client")
type Old struct { Amount int `json:"cents"` }
type New struct { Amount int `json:"amount"` }
var app client.App
var refunds = client.NewRecords[int](&app, client.Collection{Name: "refunds"})
func serve[Refund ~struct{ Amount int `json:"cents"` } | ~struct{ Amount int `json:"amount"` }]() {
	assess := client.Recorded(&app, "assess", func(context.Context, string) (Refund, error) { return Refund(Old{4200}), nil })
	c, err := app.Start(context.Background(), client.Config{Gateways: []string{os.Args[1]}})
	if err != nil { log.Fatal(err) }
	refund := client.Handle(func(ctx context.Context, tx *client.Tx, _ struct{}) (any, error) {
		refund, err := assess.Call(ctx, tx, "order/1")
		if err != nil { return nil, err }
		if _, err := client.Pause[bool](ctx, tx, "refund order/1?"); err != nil { return nil, err }
		return nil, refunds.Set(ctx, tx, "go", Old(refund).Amount)
	})
	if _, err := c.Serve(context.Background(), map[string]client.Handler{"go": refund}, 10); err != nil { log.Fatal(err) }
	select {}
}
func main() { if os.Args[2] == "cents" { serve[Old]() } else { serve[New]() } }
"""

PYTHON = """
import sys, time, pydantic, sluice
app, name = sluice.App(sys.argv[1]), sys.argv[2]
Refund = pydantic.create_model("Refund", **{name: (int, 0)})
refunds = app.records("refunds", int)

@app.recorded
def assess(order: str) -> Refund:
    return Refund(**{name: 4200})

@app.workflow
def python(tx) -> None:
    refund = assess(tx, "order/1")
    tx.pause("refund order/1?")
    refunds.set(tx, "python", getattr(refund, name))

with app:
    time.sleep(600)
"""


def trial():
    gateway, commands = _rig.dev(), {"go": _rig.go_command(GO), "python": [sys.executable, "-c", PYTHON]}
    app = sluice.App(gateway)
    refunds = app.records("refunds", int)
    for name, command in commands.items():
        old = _rig.spawn([*command, gateway, "cents"])
        while "http" in _rig.post(gateway, "Submit", {"workflow": name, "name": name, "input": {}}):
            assert old.poll() is None
            time.sleep(0.1)
        paused = app.status(name, wait=60)
        old.kill(), old.wait()
        _rig.spawn([*command, gateway, "cents" if CONTROL else "amount"])
        app.answer(paused, True)
    for name in commands:
        app.result(name, 60)
    return {"go": 4200, "python": 4200}, app.run(lambda tx: refunds.find(tx)).value


_rig.main(trial)
