package httpdriver

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"sluice/internal/catalog"
	"sluice/internal/catalog/template"
	"sluice/internal/gateway/driver"
)

// An answer is evidence only if the service gave it to this request. Otherwise a lookup says "not seen", the
// call is sent again and its reply is lost, a cache repeats the "not seen", and the call takes effect twice.
// A cached read loses an update in the same way.

var noCache = header{"Cache-Control", "no-cache"}

// needsFreshAnswer is false for a request that has a Cache-Control header of its own, and for methods that are not cached.
func needsFreshAnswer(pattern *catalog.Request) bool {
	return pattern.Method == "GET" && !slices.ContainsFunc(pattern.Headers, func(p catalog.Parameter) bool {
		return strings.EqualFold(p.Name, noCache.name)
	})
}

// isCached reports whether a cache says that it has kept the response. An Age of 0 is also sent with one that it has just fetched.
// Each cache on the way may add an Age of its own, so any digit other than 0 counts.
func isCached(r response) bool { return strings.ContainsAny(r.age, "123456789") }

// triedBuster is the parameter that jQuery adds for the same end, so services are the likeliest to ignore it.
const triedBuster = "_"

// cacheBuster names the parameter that is to have a new value, or returns "".
func (d *Driver) cacheBuster(pattern *catalog.Request, how handling) string {
	switch {
	case how.triesBuster:
		return triedBuster
	case d.service.HTTP.CacheBuster != "" && needsFreshAnswer(pattern):
		return d.service.HTTP.CacheBuster
	}
	return ""
}

// read is exchangeAs for a request that changes nothing. Unless the file has a cache_buster, either way of asking may mislead:
// a cache may answer the plain request, and the service may take a new parameter for a filter, or for another route.
// So it asks with the parameter and then without, and believes only what both say, or a record or a call that was found.
func (d *Driver) read(ctx context.Context, deadline time.Time, pattern *catalog.Request, values *template.Values, how handling) (driver.Answer, response) {
	if !d.service.HTTP.MayBeCached || !needsFreshAnswer(pattern) {
		return d.exchangeAs(ctx, deadline, pattern, values, how)
	}
	trial := how
	trial.triesBuster = true
	fresh, got := d.exchangeAs(ctx, deadline, pattern, values, trial)
	if fresh.Kind == driver.Done && how.finds != nil && how.finds(got.body) || !mayDependOnBuster(fresh, got) {
		return fresh, got
	}
	got.body = bytes.Clone(got.body)
	deadline, err := driver.AwaitSecondRequest(ctx, fresh, deadline)
	if err != nil {
		return driver.Unsent("its second request was not sent: " + driver.Describe(err)), response{}
	}
	plain, other := d.exchangeAs(ctx, deadline, pattern, values, how)
	switch {
	case plain.Kind == fresh.Kind && got.status == other.status && saysTheSame(fresh.Kind, got.body, other.body, how.versionPath):
		return fresh, got
	case plain.Kind == driver.Done && pattern == d.service.HTTP.Lookup: // a call that was once found stays so
		return plain, other
	case !mayDependOnBuster(plain, other):
		return plain, other
	}
	return driver.Answer{Particular: true, Reason: fmt.Sprintf(`service %s gave two answers to a GET with and without a new parameter. If it ignores one, `+
		`say cache_buster = "_". If no cache stands in front of it, say cache_buster = ""`, d.service.Name)}, response{}
}

// saysTheSame passes over the words of an error, which often quote the request. A deleted record's version counts, since its next write names that.
func saysTheSame(kind driver.Kind, a, b []byte, versionPath string) bool {
	if kind == driver.Done {
		return bytes.Equal(a, b)
	}
	return versionPath == "" || gjson.GetBytes(a, versionPath).Uint() == gjson.GetBytes(b, versionPath).Uint()
}

// mayDependOnBuster is false for a failure that is tried again anyway, such as a time-out, a 429 or a 503.
func mayDependOnBuster(answer driver.Answer, got response) bool {
	if answer.Kind == driver.NoAnswer {
		return got.status/100 == 4 && !answer.Throttled
	}
	return answer.Kind != driver.Retry && !answer.NotSent
}
