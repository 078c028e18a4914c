package scenarios

import (
	"context"
	"strings"
	"testing"
	"time"

	"sluice/client"
)

func TestAGoCallThatIsRetriedWithoutBeingCancelledIsNotMadeTwice(t *testing.T) {
	t.Parallel()
	rig, shop := StartShop(t, Build(t, "sluice/cmd/sluice"), time.Minute)
	c, err := client.Dial(t.Context(), client.Config{Gateways: rig.GatewayAddrs()})
	must(t, err)
	defer c.Close()
	bookTwice := func(id string, mark func(context.Context) context.Context) error {
		_, err := client.Run(t.Context(), c, client.Workflow{ID: id}, func(ctx context.Context, tx *client.Tx) (any, error) {
			_, _ = client.Call[client.Placeholder](ctx, tx, "book", client.Args{"order": id})
			_, _ = client.Call[client.Placeholder](mark(ctx), tx, "book", client.Args{"order": id})
			return nil, nil
		})
		return err
	}
	err = bookTwice("retried", func(ctx context.Context) context.Context { return ctx })
	if err == nil || !strings.Contains(err.Error(), "called twice") {
		t.Errorf("got %v", err)
	}
	must(t, bookTwice("meant", client.Repeat))
	rig.Drain(t)
	equal(t, "the bookings", []int{len(shop.Effects("retried")), len(shop.Effects("meant"))}, []int{0, 2})
}

func TestAGoCallThatIsSpelledDifferentlyIsStillARepeat(t *testing.T) {
	t.Parallel()
	rig, _ := StartShop(t, Build(t, "sluice/cmd/sluice"), time.Minute)
	c, err := client.Dial(t.Context(), client.Config{Gateways: rig.GatewayAddrs()})
	must(t, err)
	defer c.Close()
	const first = `{"order":"o","n":[1,1790112233445566771]}`
	for second, repeats := range map[string]bool{
		`{"n":[1,1790112233445566771],"order":"o"}`:     true,
		`{"order":"o","n":[1.0,1790112233445566771.0]}`: true,
		`{"order":"o","n":[1,1790112233445566772]}`:     false,
		`{"order":"o","n":[true,1790112233445566771]}`:  false,
	} {
		_, err := client.Run(t.Context(), c, client.Workflow{ID: second}, func(ctx context.Context, tx *client.Tx) (any, error) {
			_, _ = tx.Call(ctx, "book", []byte(first))
			return tx.Call(ctx, "book", []byte(second))
		})
		if (err != nil) != repeats || (repeats && !strings.Contains(err.Error(), "called twice")) {
			t.Errorf("after %s, %s got %v", first, second, err)
		}
	}
}

func TestAGoClientSeesTheRepeatOfAToolThatWasDeclaredLater(t *testing.T) {
	t.Parallel()
	rig, _ := StartShop(t, Build(t, "sluice/cmd/sluice"), time.Minute)
	config := client.Config{Gateways: rig.GatewayAddrs()[:1]} // which knows the functions once it has accepted them
	early, err := client.Dial(t.Context(), config)
	must(t, err)
	defer early.Close()
	app, five := &client.App{}, func(context.Context, struct{}) (int, error) { return 5, nil }
	client.Read(app, client.Tool{Name: "price", Resources: []string{}}, five)
	client.Irreversible(app, client.Tool{Name: "send", Keyed: true, KeyLifetime: 24 * time.Hour, Resources: []string{}, NeverRefuses: true}, five)
	_, err = app.Start(t.Context(), config)
	must(t, err)
	defer app.Stop(t.Context())
	twice := func(id, tool string, mark func(context.Context) context.Context) error {
		_, err := client.Run(t.Context(), early, client.Workflow{ID: id}, func(ctx context.Context, tx *client.Tx) (any, error) {
			if _, err := tx.Call(ctx, tool, []byte("{}")); err != nil {
				return nil, err
			}
			_, err := tx.Call(mark(ctx), tool, []byte("{}"))
			return nil, err
		})
		return err
	}
	unmarked := func(ctx context.Context) context.Context { return ctx }
	must(t, twice("read", "price", unmarked))
	must(t, twice("meant", "send", client.Repeat))
	if err := twice("retried", "send", unmarked); err == nil || !strings.Contains(err.Error(), "called twice") {
		t.Errorf("got %v", err)
	}
}
