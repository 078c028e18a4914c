package throwaway

import (
	"net/url"
	"testing"

	"sluice/internal/catalog"
)

func TestOnlyAServerOnLoopbackIsTakenForTheTestsOwn(t *testing.T) {
	for address, want := range map[string]bool{
		"http://127.0.0.1:8080": true, "https://localhost": true, "http://[::1]:80/a": true,
		"https://carrier.invalid": false, "http://localhost.invalid": false, "http://localhost@carrier.invalid": false,
		"postgres://localhost/db": true, "postgres:///db?host=/run/postgresql": true,
		"postgres://db.invalid/db": false, "postgres://localhost,db.invalid/db": false, "postgres://localhost/db?host=db.invalid": false,
		"smtp://localhost": false, "mcp://localhost": false,
	} {
		parsed, _ := url.Parse(address)
		service := &catalog.Service{Name: "s", Driver: parsed.Scheme, Decides: true, HTTP: catalog.HTTP{URL: parsed}, Postgres: catalog.Postgres{URL: address}}
		if parsed.Scheme == "https" {
			service.Driver = catalog.DriverHTTP
		}
		if _, err := new(Cluster).wrap(service, nil); (err == nil) != want {
			t.Errorf("%s: %v", address, err)
		}
		if _, err := (&Cluster{real: Real{Names: []string{"s"}}}).wrap(service, nil); err != nil {
			t.Errorf("%s, named as real: %v", address, err)
		}
	}
}
