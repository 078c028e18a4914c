"""The known row new-field-of-a-step-is-zero. A release adds `tax` to a step's result, and a paused workflow commits a tax of 0.

--control deploys the new release before the workflow starts.
"""

import _rig
from launch import CONTROL
from processes import until

GO = """package main
import ("context"; "fmt"; "log"; "os"; "sluice/client")
type Old struct { Cents int `json:"cents"` }
type New struct { Cents int `json:"cents"`; Tax int `json:"tax"` }
func serve[Price any](price Price) {
	var app client.App
	assess := client.Recorded(&app, "assess", func(context.Context, string) (Price, error) { return price, nil })
	c, err := app.Start(context.Background(), client.Config{Gateways: []string{os.Args[1]}})
	if err != nil { log.Fatal(err) }
	order := client.Handle(func(ctx context.Context, tx *client.Tx, _ struct{}) (Price, error) {
		price, err := assess.Call(ctx, tx, "order/1")
		if err == nil { _, err = client.Pause[bool](ctx, tx, "ok?") }
		return price, err
	})
	if _, err := c.Serve(context.Background(), map[string]client.Handler{"go": order}, 10); err != nil { log.Fatal(err) }
	fmt.Println("I am up")
	select {}
}
func main() { if os.Args[2] == "old" { serve(Old{100}) } else { serve(New{100, 20}) } }
"""
PYTHON = """
import sys, time, pydantic, sluice
app, new = sluice.App(sys.argv[1]), sys.argv[2] == "new"
Price = pydantic.create_model("Price", cents=(int, ...), **({"tax": (int, 0)} if new else {}))

@app.recorded
def assess(order: str) -> Price:
    return Price(cents=100, tax=20)

@app.workflow
def python(tx) -> Price:
    price = assess(tx, "order/1")
    tx.pause("ok?")
    return price

with app:
    print("I am up", flush=True)
    time.sleep(600)
"""


def trial():
    commands, got = {"go": _rig.go_command(GO), "python": _rig.python_command(PYTHON)}, {}
    gateway = _rig.Cluster().gateway
    for name, command in commands.items():
        old = _rig.spawn([*command, gateway, "new" if CONTROL else "old"], f"{name}.log")
        assert until(lambda: "I am up" in _rig.tail(f"{name}.log"), 40)
        _rig.post(gateway, "Submit", {"workflow": name, "name": name, "input": {}})
        paused = _rig.post(gateway, "GetSubmission", {"workflow": name, "wait_ms": 20000})
        old.kill(), old.wait(), _rig.spawn([*command, gateway, "new"])
        _rig.post(
            gateway, "Steer", {"workflow": name, "action": "ANSWER", "key": paused["question"]["key"], "answer": True}
        )
        got[name] = _rig.post(gateway, "GetSubmission", {"workflow": name, "wait_ms": 25000})["outcome"]["result"][
            "tax"
        ]
    return {"go": 20, "python": 20}, got


_rig.main(trial)
