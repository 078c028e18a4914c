"""D33, P63. The SDKs' private mark for a float gets out through a Go worker, and a customer is told to pay 19.99e0.

A TypeScript function returns the price 19.99. A Go workflow reads it as the json.Number that its guide advises for money, and
passes it to a mail tool and to a record. Both get 19.99e0, and Python then reads that record as a float, not as the promised Decimal.
--control has the function return the price as an ExactNumber.
"""

import json

import _rig
from launch import CONTROL
from processes import until

import sluice

CONFIG = """services.mail = { url = "URL", dedupe = "key", key_lifetime = "24h", done = "2xx" }
tools.mail = { service = "mail", never_refuses = true, resources = [], schema.properties.price.type = "number", request = { path = "/", body.text = "Please pay {price}" } }"""
TS = """import { App, ExactNumber } from "sluice-runtime"; import { z } from "zod";
const app = new App({ gateways: [process.argv[2]] });
app.read("price", z.object({}), () => (process.argv[3] === "True" ? new ExactNumber("19.99") : 19.99), { resources: [] });
await app.start(); console.log("I am up");
"""
GO = """package main
import ("context"; "encoding/json"; "fmt"; "log"; "os"; "sluice/client")
var app client.App
var prices = client.NewRecords[json.Number](&app, client.Collection{Name: "prices"})
func main() {
	c, err := app.Start(context.Background(), client.Config{Gateways: []string{os.Args[1]}})
	if err != nil { log.Fatal(err) }
	_, err = client.Run(context.Background(), c, client.Workflow{ID: "order/1"}, func(ctx context.Context, tx *client.Tx) (any, error) {
		price, err := client.Call[json.Number](ctx, tx, "price", client.Args{})
		if err == nil { _, err = client.Call[any](ctx, tx, "mail", client.Args{"price": price}) }
		if err == nil { err = prices.Set(ctx, tx, "crate", price) }
		return nil, err
	})
	if err != nil { log.Fatal(err) }
	fmt.Println("null")
}
"""


def trial():
    mails, go = [], _rig.go_command(GO)
    gateway = _rig.Cluster(
        CONFIG.replace(
            "URL",
            _rig.service(lambda method, path, headers, body: (mails.append(json.loads(body)["text"]), (200, {}))[1]),
        )
    ).gateway
    _rig.spawn([*_rig.node_command(TS), gateway, CONTROL])
    assert until(lambda: "I am up" in _rig.tail(), 40), _rig.tail()
    _rig.output(go, gateway), until(lambda: mails, 20)
    app = sluice.App(gateway)
    prices = app.records("prices")
    return (["Please pay 19.99"], "Decimal"), (mails, app.run(lambda tx: type(prices.get(tx, "crate")).__name__).value)


_rig.main(trial)
