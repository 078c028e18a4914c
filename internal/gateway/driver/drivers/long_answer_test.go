package drivers_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"sluice/client"
	"sluice/client/clienttest"
)

func TestAnAnswerThatIsTooLongToKeepStillFillsAMailAPurchaseAndAnUndo(t *testing.T) {
	var seen sync.Map
	url := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		seen.Store(r.URL.Path, string(body))
		fmt.Fprintf(w, `{"label":%q,"id":"X1","parcels":[{"n":1},{"n":2}]}`, strings.Repeat("x", 300_000))
	}))
	sluice := clienttest.Start(t, fmt.Sprintf(`
		services.s = { url = %q, dedupe = "key", key_lifetime = "24h", done.has = ["id"] }
		[tools]
		hold = { service = "s", tier = "reversible", resources = [], undo_leaves_trace = false, lifetime = "forever", request.path = "/hold", undo.path = "/release/{@result.id}" }
		book = { service = "s", resources = [], hold = "hold", schema.additionalProperties = true, request.path = "/book/{@hold.parcels.0.n}", request.done.has = ["parcels.1.n"] }
		mail = { service = "s", resources = [], never_refuses = true, schema.additionalProperties = true, request.path = "/mail" }`, url))
	_, err := client.Run(t.Context(), sluice.Client, client.Workflow{ID: "ships"}, func(ctx context.Context, tx *client.Tx) (any, error) {
		booking, err := client.Call[string](ctx, tx, "book", struct{}{})
		if err != nil {
			return nil, err
		}
		return client.Call[any](ctx, tx, "mail", map[string]string{"parcel": strings.Replace(booking, "}}", ".parcels.1.n}}", 1)})
	})
	if err != nil {
		t.Fatal(err)
	}
	_, _ = client.Run(t.Context(), sluice.Client, client.Workflow{ID: "aborts"}, func(ctx context.Context, tx *client.Tx) (any, error) {
		if told, _ := client.Call[any](ctx, tx, "hold", struct{}{}); told != nil {
			t.Errorf("the workflow is told %v, as if that were the answer", told)
		}
		return nil, errors.New("no")
	})
	sluice.Drain(t)
	for path, want := range map[string]string{"/book/1": `{}`, "/mail": `{"parcel":2}`, "/release/X1": `{}`} {
		if got, _ := seen.Load(path); got != want {
			t.Errorf("%s got %v, want %s", path, got, want)
		}
	}
}
