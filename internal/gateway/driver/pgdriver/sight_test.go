//go:build integration

package pgdriver_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/pgdriver/pgtest"
)

func TestNoReadShowsAWriteThatAFailoverTakesBack(t *testing.T) {
	t.Parallel()
	g := startLagging(t, pgtest.Start(t), "s", 1)
	reader := g.all.awaitingRelay(t).driver // of another gateway
	reads := map[string]func(context.Context) driver.Answer{
		"a load":     func(ctx context.Context) driver.Answer { return reader.Load(ctx, soon(), g.catalog.Records["s"], "a") },
		"a SQL read": func(ctx context.Context) driver.Answer { return reader.Send(ctx, soon(), g.call("look", "{}").Call) },
		"a rehearsal": func(ctx context.Context) driver.Answer {
			return reader.Rehearse(ctx, soon(), steps{g.add("s/a", 0), g.ask("s/a")})
		},
		"a snapshot": func(ctx context.Context) driver.Answer {
			view, answer := reader.OpenView(ctx, soon())
			if answer.Kind != driver.Done {
				return answer
			}
			defer view.Close()
			return view.Load(ctx, soon(), g.catalog.Records["s"], "a")
		},
	}
	awaitAnswer := func(read func(context.Context) driver.Answer) (shown string) {
		for deadline := soon(); ; {
			if answer := read(t.Context()); answer.Kind != driver.Retry && answer.Kind != driver.NoAnswer || time.Now().After(deadline) {
				return string(answer.Value) + answer.Reason
			}
		}
	}
	for _, read := range reads {
		g.wantIn(awaitAnswer(read), `"n":100`)
	}

	g.hold()
	for _, read := range reads { // while nothing awaits the standby, no read does
		g.wantIn(awaitAnswer(read), `"n":100`)
	}
	g.begin(g.taking(nil, "s"), takenSQL)()
	shown := make(chan string, len(reads))
	for name, read := range reads {
		go func() { shown <- name + " shows " + awaitAnswer(read) }()
	}
	g.standby.Run(t, "SELECT pg_promote()")
	for range reads {
		if answer := <-shown; !strings.Contains(answer, `"n":100`) {
			t.Error(answer)
		}
	}
}
