// A worker that every release's SDK can build. It offers a collection and a workflow at the gateway that it is given.
package main

import (
	"context"
	"log"
	"os"

	"sluice/client"
)

func main() {
	app := new(client.App)
	notes := client.NewRecords[string](app, client.Collection{Name: "notes"})
	worker, err := app.Start(context.Background(), client.Config{Gateways: os.Args[1:]})
	if err != nil {
		log.Fatal(err)
	}
	note := client.Handle(func(ctx context.Context, tx *client.Tx, key string) (string, error) {
		return "noted " + key, notes.Set(ctx, tx, key, "submitted")
	})
	if _, err := worker.Serve(context.Background(), map[string]client.Handler{"note": note}, 4); err != nil {
		log.Fatal(err)
	}
	select {}
}
