"""A later run gives a snapshot the recorded result of a different snapshot, and commits it.

Each program reads every customer's balance in a snapshot of its own, and writes that customer's statement.
  go:        ranges over a map, and is repaired once because a counter has changed.
  python:    loops over a set, pauses for a person, and is resumed by a restarted worker.
  langgraph: two parallel nodes, of which either may come first, and one repair.
--control keeps the same order in every run.
"""

import os
import subprocess
import time
from typing import TypedDict

import _rig
from launch import CONTROL, PYTHON

import sluice

BALANCES = {"ada": 1, "bob": 20, "cy": 300, "dee": 4000, "eve": 50000, "fay": 600000}

GO = """package main
import ("context"; "encoding/json"; "fmt"; "log"; "maps"; "os"; "slices"; "sluice/client")
var app client.App
var balances = client.NewRecords[int](&app, client.Collection{Name: "balances"})
var statements = client.NewRecords[int](&app, client.Collection{Name: "statements"})
func main() {
	bg := context.Background()
	c, err := app.Start(bg, client.Config{Gateways: []string{os.Args[1]}})
	if err != nil { log.Fatal(err) }
	customers := map[string]int{}
	json.Unmarshal([]byte(os.Args[2]), &customers)
	for round := range 8 {
		_, err = client.Run(bg, c, client.Workflow{ID: fmt.Sprint("go/", round)}, func(ctx context.Context, tx *client.Tx) (any, error) {
			names := maps.Keys(customers)
			if os.Args[3] == "True" { names = slices.Values(slices.Sorted(names)) }
			for name := range names {
				owed, err := client.Snapshot(ctx, tx, func(ctx context.Context, tx *client.Tx) (int, error) {
					value, _, err := balances.Get(ctx, tx, name)
					return value, err
				})
				if err != nil { return nil, err }
				if err := statements.Set(ctx, tx, fmt.Sprint("go/", round, "/", name), owed); err != nil { return nil, err }
			}
			sent, _, err := balances.Get(ctx, tx, "counter")
			if err != nil { return nil, err }
			if tx.Run() == 1 { // somebody else counts too
				client.Run(bg, c, client.Workflow{ID: fmt.Sprint("rival/", round)}, func(ctx context.Context, tx *client.Tx) (any, error) {
					return nil, balances.Set(ctx, tx, "counter", sent+1)
				})
			}
			return nil, balances.Set(ctx, tx, "counter", sent+1)
		})
		if err != nil { log.Fatal(err) }
	}
	fmt.Println("null")
}
"""

WORKER = """
import sys, time, sluice
app = sluice.App(sys.argv[1])
balances, statements = app.records("balances", int), app.records("statements", int)
@app.workflow
def bill(tx, names: list[str]) -> None:
    customers = sorted(set(names)) if sys.argv[2] == "True" else set(names)
    owed = {name: tx.snapshot(lambda tx: balances.get(tx, name)) for name in customers}
    if tx.pause({"send statements for a total of": sum(owed.values())}):
        for name in customers:
            statements.set(tx, f"python/{name}", owed[name])
app.start()
print(flush=True)
time.sleep(200)
"""


def trial():
    gateway = _rig.dev()
    app = sluice.App(gateway)
    balances, statements = app.records("balances", int), app.records("statements", int)
    app.run(lambda tx: [balances.set(tx, name, owed) for name, owed in BALANCES.items()])

    def worker(seed):  # two processes differ in their hash seeds anyway. These make the script repeat
        child = _rig.spawn(
            [PYTHON, "-c", WORKER, gateway, str(CONTROL)],
            stdout=subprocess.PIPE,
            env={**os.environ, "PYTHONHASHSEED": seed},
        )
        child.stdout.readline()
        return child

    first = worker("1")
    id = app.client.submit("bill", {"names": list(BALANCES)})
    paused = app.status(id, 60)
    first.kill(), first.wait()
    worker("2")
    app.answer(paused, True)
    app.result(id, 60)

    from langgraph.graph import START, StateGraph

    from sluice.langchain import SluiceMiddleware, node

    class State(TypedDict, total=False):
        ada: int
        bob: int

    middleware, graph, slow = SluiceMiddleware(), StateGraph(State), ["bob"]

    def ada(tx, state):
        return {"ada": tx.snapshot(lambda tx: balances.get(tx, "ada"))}

    def bob(tx, state):
        return {"bob": tx.snapshot(lambda tx: balances.get(tx, "bob"))}

    for function in ada, bob:  # each branch first does something whose time varies, such as a web search
        name, branch = function.__name__, StateGraph(State)
        branch.add_sequence(
            [("search", lambda state, name=name: time.sleep(1 if name in slow else 0)), ("read", node(function))]
        )
        graph.add_node(f"about_{name}", branch.add_edge(START, "search").compile()).add_edge(START, f"about_{name}")
    graph = (
        graph.add_node("done", lambda state: middleware.finish()).add_edge(["about_ada", "about_bob"], "done").compile()
    )

    def report(tx):
        slow[:] = ["bob" if tx.run == 1 or CONTROL else "ada"]
        for name, owed in middleware.invoke(tx, graph, {}).items():
            statements.set(tx, f"langgraph/{name}", owed)
        sent = balances.get(tx, "reports", 0)
        if tx.run == 1:
            app.client.run(lambda tx: balances.set(tx, "reports", sent + 1), id="rival")
        balances.set(tx, "reports", sent + 1)

    app.run(report)
    _rig.output(_rig.go_command(GO), gateway, _rig.json.dumps(BALANCES), str(CONTROL))

    written = app.run(lambda tx: statements.find(tx)).value
    assert len(written) == 9 * len(BALANCES) + 2, written
    wrong = {key: owed for key, owed in written.items() if owed != BALANCES[key.rpartition("/")[2]]}
    for kind in "go", "python", "langgraph":
        print(kind, "committed wrongly:", dict([(k, v) for k, v in wrong.items() if k.startswith(kind)][:6]))
    return "0 statements with another customer's balance", f"{len(wrong)} statements with another customer's balance"


_rig.main(trial)
