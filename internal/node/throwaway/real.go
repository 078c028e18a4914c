package throwaway

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

// Real says what a test's cluster may call, beside its fakes and its own servers. Otherwise:
//
//	a test uses the production's sluice.toml, and fakes the tools of the day     the workflow gains a mail, which the test then sends
type Real struct {
	// Names are those of services, tools, functions and collections. "*" is all of them.
	Names []string
	// Refused hears of each other call, before its workflow does. It must fail the test.
	Refused func(error)
}

// allows reports whether a service may be called, for a tool or a collection that has some names.
func (r Real) allows(service *catalog.Service, names ...string) bool {
	isNamed := func(name string) bool { return slices.Contains(r.Names, name) }
	return isNamed("*") || isNamed(service.Name) || slices.ContainsFunc(names, isNamed) || isTestsOwn(service)
}

func (r Real) refuse(reason string) driver.Answer {
	r.Refused(fmt.Errorf("a call was not made: %s", reason))
	return driver.Answer{Kind: driver.Refused, Reason: reason}
}

// isTestsOwn reports whether a service is taken for one that the test has started.
// A mail server, an MCP server or a function never is, since one on this machine passes its calls on.
func isTestsOwn(service *catalog.Service) bool {
	switch service.Driver {
	case catalog.DriverEmbedded:
		return true
	case catalog.DriverHTTP:
		return isLoopback(service.HTTP.URL.Hostname())
	case catalog.DriverPostgres:
		isRemote := func(server *pgconn.FallbackConfig) bool {
			return !isLoopback(server.Host) && !filepath.IsAbs(server.Host)
		}
		config, err := pgconn.ParseConfig(service.Postgres.URL)
		return err == nil && !slices.ContainsFunc(append(config.Fallbacks, &pgconn.FallbackConfig{Host: config.Host}), isRemote)
	}
	return false
}

func isLoopback(host string) bool {
	ip, _ := netip.ParseAddr(host)
	return host == "localhost" || ip.IsLoopback()
}
