package stub

import (
	"fmt"
	"io/fs"
	"maps"
	"testing"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/lab/workload"
	"sluice/workloads"
)

func TestEveryWorkloadHasAConfiguration(t *testing.T) {
	urls := map[string]string{}
	for _, name := range workload.ServiceNames {
		urls[name] = "http://" + name + ".test"
	}
	files, _ := fs.Glob(workloads.Files, "*.toml")
	for _, file := range files {
		data, _ := workloads.Files.ReadFile(file)
		w, err := workload.Parse(file, data)
		if err != nil {
			t.Fatal(err)
		}
		urls := maps.Clone(urls)
		for _, name := range w.Databases() {
			urls[name] = "postgres://" + name + ".test/shop"
		}
		c, err := catalog.Parse(file, Config(w, urls, "lazy"))
		if err != nil {
			t.Fatal(err)
		}
		expectText(t, c.Runtime.Claims, "lazy")
		expectText(t, fmt.Sprint(c.Tools["book"].Hold != nil), fmt.Sprint(w.Services[workload.Carrier].Reject > 0 && !w.CarrierDecides()))
		expectText(t, fmt.Sprint(c.Tools["book"].Decides), fmt.Sprint(w.CarrierDecides()))
		expectText(t, string(c.Tools["book"].Dedupe), string(w.Services[workload.Carrier].Dedupe))
		for name, s := range c.Services {
			if w.InPostgres(name) {
				continue
			}
			expectText(t, s.HTTP.URL.String(), urls[name])
			if s.Timeout <= w.Services[name].Latency.High {
				t.Errorf("%s: the %s time-out of %v is within its latency", file, name, s.Timeout)
			}
		}
	}
}

func TestTimeout(t *testing.T) {
	for ms, want := range map[time.Duration]string{0: "500ms", 2000: "2.5s", 2800: "3s", 3000: "3.5s"} {
		expectText(t, Timeout(ms*time.Millisecond).String(), want)
	}
}
