package catalog

import (
	"cmp"
	"fmt"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/catalog/template"
)

// These are the parts of CheckStated that judge where services are. No line quotes a URL, which may be a secret.

// sharedDatabases names each PostgreSQL service that has the database of another. Sluice keeps a history, a lane and promises for each service:
//
//	a commit writes a collection through service a     the collection moves to service b
//	a restore loses that commit                        only a is barred, and workflows go on through b
func (c *Catalog) sharedDatabases() (mistakes []string) {
	type place struct {
		host     string
		port     uint16
		database string
	}
	first := map[place]*Service{}
	for _, service := range c.Databases() {
		config, hosts := service.Postgres.hosts()
		for _, host := range hosts {
			at := place{strings.ToLower(host.Host), host.Port, cmp.Or(config.Database, config.User)}
			if isLoopback(at.host) && !strings.HasPrefix(at.host, "127.") || at.host == "127.0.0.1" {
				at.host = "localhost"
			}
			if first[at] = cmp.Or(first[at], service); first[at] != service {
				mistakes = append(mistakes, fmt.Sprintf("services.%s.url: names the database of services.%s, so a restore could go unnoticed "+
					"by one of them; give the tools and records of both to one service", service.Name, first[at].Name))
				break
			}
		}
	}
	return mistakes
}

// hosts reads the URL as the driver will, with the PG variables and the password file. It has an entry for each way of trying each host.
// A URL that is not valid has none, and the driver reports it.
func (p *Postgres) hosts() (*pgconn.Config, []*pgconn.FallbackConfig) {
	config, err := pgconn.ParseConfig(p.URL)
	if err != nil {
		return nil, nil
	}
	return config, append(config.Fallbacks, &pgconn.FallbackConfig{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig})
}

// exposedCredentials names each service whose credentials would leave this machine for a server that has not proved its name.
// A mail server must prove it unless the file says plaintext.
func (c *Catalog) exposedCredentials() (mistakes []string) {
	for _, service := range inOrder(c.Services) {
		add := func(key, safeWay string) {
			mistakes = append(mistakes, fmt.Sprintf("services.%s.%s: would send credentials to another machine without verified TLS: %s, "+
				"or name the variables that are no secret under public, or say trust_network = true if something else protects the connection", service.Name, key, safeWay))
		}
		if service.trustsNetwork {
			continue
		}
		if service.Driver == DriverPostgres {
			config, hosts := service.Postgres.hosts()
			if slices.ContainsFunc(hosts, isUnverified) && (config.Password != "" || len(service.Credentials) > 0) {
				add("url", "add sslmode=verify-full, with sslrootcert for a private authority")
			}
		}
		if isPlainAndRemote(service.HTTP.URL) && (service.sendsCredentials() || slices.ContainsFunc(c.everyRequest(service), (*Request).sendsCredentials)) {
			add("url", "use https://")
		}
		if oauth := service.HTTP.Access.OAuth; oauth != nil {
			if address, _ := url.Parse(oauth.TokenURL); isPlainAndRemote(address) {
				add("oauth.url", "use https://")
			}
		}
	}
	return mistakes
}

func (s *Service) sendsCredentials() bool {
	isGiven := func(value string) bool { return value != "" }
	for name := range s.HTTP.Headers {
		if keyPattern.MatchString(name) {
			return true
		}
	}
	return s.secretInURL || s.HTTP.Access.OAuth != nil || s.HTTP.Access.TokenFile != "" || slices.ContainsFunc(append(keysIn(s.HTTP.URL), s.Credentials...), isGiven)
}

// everyRequest may have nil entries.
func (c *Catalog) everyRequest(service *Service) []*Request {
	requests := []*Request{service.HTTP.Lookup, service.HTTP.Decide}
	for _, tool := range c.Tools {
		if tool.Service == service {
			requests = append(requests, tool.Request, tool.Undo)
		}
	}
	for _, records := range c.Records {
		if records.Service == service {
			requests = append(requests, records.Load, records.Store)
		}
	}
	return requests
}

func (r *Request) sendsCredentials() bool {
	return r != nil && slices.ContainsFunc(slices.Concat(r.Headers, r.Query), Parameter.isCredential)
}

// addressPattern matches the names that only say which record, page or call is meant, if a call fills them in.
var addressPattern = regexp.MustCompile(`(?i)^key$|idempotency|page|partition`)

func (p Parameter) isCredential() bool {
	isSluicesOwn := func(hole template.Hole) bool {
		return slices.Contains([]string{"@key", "@undo_key", "@record"}, hole.Name)
	}
	holes := p.Value.Holes()
	isAddress := len(holes) > 0 && addressPattern.MatchString(p.Name) || slices.ContainsFunc(holes, isSluicesOwn)
	return keyPattern.MatchString(p.Name) && !isAddress
}

func isUnverified(host *pgconn.FallbackConfig) bool {
	return !isLoopback(host.Host) && !strings.HasPrefix(host.Host, "/") && (host.TLSConfig == nil || host.TLSConfig.InsecureSkipVerify)
}

func isPlainAndRemote(address *url.URL) bool {
	return address != nil && address.Scheme == "http" && !isLoopback(address.Hostname())
}

func isLoopback(host string) bool {
	address, err := netip.ParseAddr(host)
	return err == nil && address.IsLoopback() || strings.EqualFold(host, "localhost")
}
