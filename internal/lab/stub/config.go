package stub

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"sluice/examples/tidewater"
	"sluice/internal/lab/workload"
)

// Config returns the runtime's configuration for a workload's stubs: the
// Tidewater example with the stubs' URLs (by service name), claims, time-outs that
// fit their latency, their ways to deduplicate, and a hold only if the carrier rejects.
func Config(w *workload.Workload, urls map[string]string, claims string) []byte {
	return configure(w, urls, claims, false)
}

// WithoutRates returns a workload whose configuration leaves the runtime to learn the services' rates.
func WithoutRates(w *workload.Workload) *workload.Workload {
	unlimited := *w
	unlimited.Services = map[string]workload.Service{}
	for name, service := range w.Services {
		service.Rate = 0
		unlimited.Services[name] = service
	}
	return &unlimited
}

// URLVariable is the environment variable that gives a gateway the URL of its front end to a service, such as LEDGER_URL.
func URLVariable(service string) string { return strings.ToUpper(service) + "_URL" }

// FrontendConfig is Config for gateways that reach the stubs through front ends, and so speak HTTP/1.1 at any rate.
// Only the URLs of databases are taken from urls.
func FrontendConfig(w *workload.Workload, urls map[string]string, claims string) []byte {
	through := map[string]string{}
	for _, name := range workload.ServiceNames {
		through[name] = "${" + URLVariable(name) + "}"
	}
	for _, name := range w.Databases() {
		through[name] = urls[name]
	}
	return configure(w, through, claims, true)
}

func configure(w *workload.Workload, urls map[string]string, claims string, frontends bool) []byte {
	var config map[string]any
	if err := toml.Unmarshal(tidewater.Config, &config); err != nil {
		panic(err)
	}
	section(config, "runtime")["claims"] = claims
	for name, settings := range w.Services {
		service := section(config, "services", name)
		service["url"] = urls[name]
		service["timeout"] = Timeout(settings.Latency.High).String()
		// HTTP/1.1 takes half the CPU, but a file descriptor for each request in flight.
		service["concurrency"] = max(inFlight(w, settings), maxConnections)
		if NeedsHTTP2(w, name) && !frontends {
			service["http2"] = true
		}
		if settings.Rate > 0 {
			service["rate"] = settings.Rate
		}
		if settings.Dedupe != workload.DedupeKey {
			service["dedupe"] = string(settings.Dedupe)
			service["remembers_refusals"] = false
		}
	}
	movesMoney := func(o workload.Outsider) bool { return o.Verb == workload.Credit || o.Verb == workload.Charge }
	section(config, "records", workload.Ledger)["sole_writer"] = !slices.ContainsFunc(w.Outsiders, movesMoney)
	if w.InPostgres(workload.Inventory) {
		useInventoryTable(config, urls[workload.Inventory])
	}
	if w.Chains {
		section(config, "records", workload.Inventory)["chains"] = true
	}
	if w.InPostgres(workload.Ledger) {
		useLedgerTables(config, urls[workload.Ledger])
	}
	useOwnTable(config, w)
	if book := section(config, "tools", "book"); w.CarrierDecides() {
		letCarrierDecide(config)
	} else if w.Services[workload.Carrier].Reject == 0 {
		delete(book, "hold")
		book["never_refuses"] = true
	}
	data, err := toml.Marshal(config)
	if err != nil {
		panic(err)
	}
	return data
}

// NeedsHTTP2 reports whether the workload has more requests in flight to a service than HTTP/1.1 has sockets for.
func NeedsHTTP2(w *workload.Workload, service string) bool {
	return inFlight(w, w.Services[service]) > maxConnections
}

// maxConnections keeps a stub, and a gateway that serves all four, within 20,000 open files.
const maxConnections = 6144

// inFlight is room for three jobs of every workflow, at the highest rate and the mean latency.
func inFlight(w *workload.Workload, service workload.Service) int {
	low, high := service.Latency.Low.Seconds(), service.Latency.High.Seconds()
	mean := high
	if 0 < low && low < high {
		mean = (high - low) / math.Log(high/low)
	}
	return int(3 * w.PeakRate() * mean)
}

func section(table map[string]any, path ...string) map[string]any {
	for _, name := range path {
		table = table[name].(map[string]any)
	}
	return table
}

// Timeout is a little above the highest latency. Where it can, it stays within
// the 3 s of a failed attempt that the figures put down to the service.
func Timeout(highest time.Duration) time.Duration {
	const (
		excused    = 3 * time.Second
		slack      = 500 * time.Millisecond
		leastSlack = 100 * time.Millisecond
	)
	if highest+leastSlack <= excused {
		return min(highest+slack, excused)
	}
	return highest + slack
}
