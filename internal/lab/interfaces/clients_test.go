//go:build python

package interfaces

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"sluice/client"
)

// sdk/python/bench/interfaces.py and sdk/typescript/bench/interfaces.ts have the same workflows.

type order struct {
	Customer string `json:"customer"`
	Lines    []line `json:"lines"`
}

type line struct {
	SKU  string `json:"sku"`
	Qty  int    `json:"qty"`
	Note string `json:"note"`
}

func newOrder(customer string, lines int) order {
	o := order{Customer: customer}
	for i := range lines {
		o.Lines = append(o.Lines, line{fmt.Sprint("crate-", i), i, "keep dry, and this side up"})
	}
	return o
}

// A workflow returns how many lines it has read. It writes the order, if any, under its own id.
type workflow func(kind, id string, o order) (read int, err error)

func inProcess(w workflow) runner {
	return func(kind string, lines, n int) error {
		o, want := newOrder("other", lines), map[string]int{"tools": lines, "read": lines, "search": found * lines}[kind]
		var group errgroup.Group
		group.SetLimit(atOnce)
		for range n {
			group.Go(func() error {
				read, err := w(kind, rand.Text(), o)
				if err == nil && read != want {
					err = fmt.Errorf("it has read %d lines, and not %d", read, want)
				}
				return err
			})
		}
		return group.Wait()
	}
}

// startGo also writes the orders that are read: those of customer "2" have two lines, and the keys "2-0" to "2-19".
func startGo(b *testing.B, gateway string) runner {
	var app client.App
	orders := client.NewRecords[order](&app, client.Collection{Name: "orders", Index: []string{"customer"}})
	c, err := app.Start(b.Context(), client.Config{Gateways: []string{gateway}})
	must(b, err)
	b.Cleanup(c.Close)
	run := func(kind, id string, o order) (int, error) {
		size := fmt.Sprint(len(o.Lines))
		result, err := client.Run(b.Context(), c, client.Workflow{ID: id}, func(ctx context.Context, tx *client.Tx) (read int, err error) {
			switch kind {
			case "write":
				return 0, orders.Set(ctx, tx, id, o)
			case "read":
				got, _, err := orders.Get(ctx, tx, size+"-0")
				return len(got.Lines), err
			case "search":
				all, err := orders.Find(ctx, tx, client.Search{Field: "customer", Equals: size})
				for _, each := range all {
					read += len(each.Value.Lines)
				}
				return read, err
			}
			got, err := client.Call[order](ctx, tx, "get", client.Args{"key": size + "-0"})
			if err == nil {
				_, err = client.Call[any](ctx, tx, "put", client.Args{"key": id, "value": o})
			}
			return len(got.Lines), err
		})
		return result.Value, err
	}
	for _, lines := range sizes {
		for i := range found {
			_, err := run("write", fmt.Sprint(lines, "-", i), newOrder(fmt.Sprint(lines), lines))
			must(b, err)
		}
	}
	return inProcess(run)
}

// callTools makes a workflow's calls without an SDK. call takes the members of the arguments, and returns the value.
func callTools(kind, id string, o order, call func(tool, members string) string) (read int) {
	var got string
	switch kind {
	case "search":
		got = call("orders.find", fmt.Sprintf(`"field":"customer","equals":"%d"`, len(o.Lines)))
	case "read", "tools":
		got = call("get", fmt.Sprintf(`"key":"%d-0"`, len(o.Lines)))
	}
	if kind == "write" || kind == "tools" {
		value, _ := json.Marshal(o)
		call("put", fmt.Sprintf(`"key":%q,"value":%s`, id, value))
	}
	return strings.Count(got, `"sku"`)
}

func overHTTP(url string) workflow {
	return func(kind, id string, o order) (int, error) {
		var p poster
		attempt, calls := fmt.Sprintf(`"workflow":%q,"attempt":1`, id), 0
		p.post(url+"/v1/Begin", `{%s}`, attempt)
		read := callTools(kind, id, o, func(tool, members string) string {
			calls++
			return p.post(url+"/v1/Call", `{%s,"tool":%q,"arguments":{%s}}`, attempt, tool, members).Get("answer.value").Raw
		})
		if end := p.post(url+"/v1/Commit", `{%s,"calls":%d}`, attempt, calls); end.Get("outcome.state").Str != "COMMITTED" {
			return 0, fmt.Errorf("it ended with %s, %v", end, p.err)
		}
		return read, p.err
	}
}

func overMCP(url string) workflow {
	return func(kind, id string, o order) (int, error) {
		var p poster
		var calls []string
		call := func(tool, members string) gjson.Result {
			return p.post(url+"/mcp", `{"jsonrpc":"2.0","id":1,"method":"tools/call","params":{"name":%q,"arguments":{%s}}}`, tool, members)
		}
		handle := `"workflow":` + call("begin", fmt.Sprintf(`"id":%q`, id)).Get("result.structuredContent.workflow").Raw
		read := callTools(kind, id, o, func(tool, members string) string {
			calls = append(calls, `"`+tool+`"`)
			return call(tool, handle+","+members).Get("result.structuredContent.value").Raw
		})
		if end := call("commit", handle+`,"calls":[`+strings.Join(calls, ",")+"]"); !strings.Contains(end.Raw, "has committed") {
			return 0, fmt.Errorf("it ended with %s, %v", end, p.err)
		}
		return read, p.err
	}
}

var web = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: atOnce}}

// poster keeps its first error.
type poster struct{ err error }

func (p *poster) post(url, format string, args ...any) gjson.Result {
	request, _ := http.NewRequest(http.MethodPost, url, strings.NewReader(fmt.Sprintf(format, args...)))
	request.Header = http.Header{"Content-Type": {"application/json"}, "Accept": {"application/json, text/event-stream"}}
	response, err := web.Do(request)
	var body []byte
	if err == nil {
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
	}
	p.err = cmp.Or(p.err, err)
	return gjson.Parse(strings.TrimPrefix(string(body), "event: message\ndata: "))
}
