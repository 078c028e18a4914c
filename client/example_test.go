package client_test

import (
	"context"
	"fmt"
	"log"

	"sluice/client"
)

// Ship an order. The stock, the money, the booking and the mail all happen, or none does.
func Example() {
	ctx := context.Background()
	c, err := client.Dial(ctx, client.Config{Gateways: []string{"127.0.0.1:7420"}})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	out, err := client.Run(ctx, c, client.Workflow{ID: "order-17"}, func(ctx context.Context, tx *client.Tx) (string, error) {
		if _, err := client.Call[any](ctx, tx, "reserve", client.Args{"key": "stock/5", "qty": 2}); err != nil {
			return "", err
		}
		if _, err := client.Call[any](ctx, tx, "charge", client.Args{"account": "customer/9", "amount": 40, "memo": "order-17"}); err != nil {
			return "", err
		}
		booking, err := client.Call[client.Placeholder](ctx, tx, "book", client.Args{"subject": "order/17", "memo": "order-17"})
		if err != nil {
			return "", err
		}
		body := "Your booking is " + booking.Ref("reference")
		_, err = client.Call[any](ctx, tx, "email", client.Args{"subject": "order/17", "memo": "order-17", "body": body})
		return "shipped", err
	})
	fmt.Println(out.Value, out.Epoch, err)
}

func ExamplePlaceholder_Ref() {
	booking := client.Placeholder("{{sluice:5f0c2a91be07:2}}") // as a held call returns it
	fmt.Println("Your booking is", booking.Ref("reference"))
	// Output: Your booking is {{sluice:5f0c2a91be07:2.reference}}
}
