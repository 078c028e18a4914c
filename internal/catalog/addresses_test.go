package catalog

import (
	"fmt"
	"strings"
	"testing"
)

func withoutPostgresSettings(t *testing.T) {
	for _, name := range []string{"PGHOST", "PGPORT", "PGDATABASE", "PGPASSWORD", "PGSSLMODE", "PGSERVICE"} {
		t.Setenv(name, "")
	}
	t.Setenv("PGPASSFILE", t.TempDir()+"/none")
}

func TestTwoServicesCannotHaveOneDatabase(t *testing.T) {
	withoutPostgresSettings(t)
	for urls, isShared := range map[string]bool{
		"a/shop a/shop": true, "ann@a/shop bob@A:5432/shop?connect_timeout=3": true, "a,b/shop b/shop": true,
		"localhost/shop 127.0.0.1/shop": true, "shop@a a/?dbname=shop": true,
		"a/shop a/bank": false, "a/shop b/shop": false, "a/shop a:5433/shop": false,
	} {
		first, second, _ := strings.Cut(urls, " ")
		const service = "driver = 'postgres'\nurl = 'postgres://%s'\n"
		err := parseStated(t, fmt.Sprintf(service, first), "[services.t]\n"+fmt.Sprintf(service, second)).CheckStated("f")
		if (err != nil) != isShared || isShared && !strings.HasPrefix(err.Error(), "f: services.t.url: names the database of services.s") {
			t.Errorf("%s: %v", urls, err)
		}
	}
}

func TestCredentialsLeaveTheMachineOnlyForAVerifiedServer(t *testing.T) {
	withoutPostgresSettings(t)
	t.Setenv("WORD", "hunter2")
	t.Setenv("ESCAPED", "hunter2%2F")
	t.Setenv("HOOK", "http://s/hooks/hunter2")
	t.Setenv("HOST", "http://s/")
	const sql, header = "driver = 'postgres'\nurl = 'postgres://", "\nheaders.Authorization = 'Bearer ${WORD}'"
	const oauth = "\noauth = { client_id = 'a', client_secret = '${WORD}', url = "
	for service, isExposed := range map[string]bool{
		"url = 'http://s'":                            false,
		"url = 'http://s'\nheaders.Accept = 'a'":      false,
		"url = 'https://s'" + header:                  false,
		"url = 'http://localhost:1'" + header:         false,
		"url = 'http://[::1]:1'" + header:             false,
		"url = 'http://s'" + header:                   true,
		"url = 'http://localhost.example'" + header:   true,
		"driver = 'mcp'\nurl = 'http://s'" + header:   true,
		"url = 'http://s'\nheaders.X-Api-Key = 'k'":   true,
		"url = 'http://s'\nheaders.X-Who = '${WORD}'": true,
		"url = 'http://ann:hunter2@s'":                true,
		"url = 'http://s?token=${WORD}'":              true,
		"url = 'http://s?${WORD}'":                    true,
		"url = 'http://s/${ESCAPED}'":                 true,
		"url = '${HOOK}'":                             true,
		"url = '${HOOK}'\npublic = ['HOOK']":          false,
		"url = '${HOST}v1'":                           false,
		sql + "ann@s/db?options=${WORD}'":             true,
		"url = 'http://s'\ntoken_file = 'f'":          true,
		"url = 'https://s'" + oauth + "'https://o' }": false,
		"url = 'https://s'" + oauth + "'http://o' }":  true,
		"url = 'http://s'" + oauth + "'https://o' }":  true,
		sql + "ann@s/db'":                             false,
		sql + "ann:${WORD}@127.0.0.1/db'":             false,
		sql + "ann:${WORD}@/db?host=/run/postgresql'": false,
		sql + "ann:${WORD}@s/db?sslmode=verify-full'": false,
		sql + "ann:${WORD}@s/db'":                     true,
		sql + "ann:${WORD}@s/db?sslmode=require'":     true,
		sql + "ann:${WORD}@s/db?sslmode=verify-ca'":   true,
		sql + "ann@localhost,s/db?password=${WORD}'":  true,
	} {
		c := parseStated(t, service, "")
		err := c.CheckStated("f")
		if (err != nil) != isExposed || isExposed && (!strings.Contains(err.Error(), "without verified TLS") || strings.Contains(err.Error(), "hunter2")) {
			t.Errorf("%s: %v", service, err)
		}
		trusting := parseStated(t, service, "trust_network = true")
		if err := trusting.CheckStated("f"); err != nil {
			t.Errorf("%s, with trust_network: %v", service, err)
		}
	}
}

func TestARequestsOwnCredentialsNeedAVerifiedServerToo(t *testing.T) {
	const undone = "[tools.t]\nservice = 's'\ntier = 'reversible'\nundo_leaves_trace = false\nresources = []\nrequest.path = '/'\nundo.path = '/'\n" + anyArguments
	const lookup = "lookup.path = '/{@key}'\nlookup.found.body.a = 1\nlookup.not_seen.body.a = 2\n"
	for rest, isExposed := range map[string]bool{
		undone + "request.headers.Authorization = 'Bearer hunter2'": true,
		undone + "request.headers.X-Api-Key = '{theirs}'":           true,
		undone + "request.query.key = 'hunter2'":                    true,
		undone + "request.query.access_token = '{theirs}'":          true,
		undone + "undo.headers.Cookie = '{@result.session}'":        true,
		lookup + "lookup.headers.Authorization = 'hunter2'":         true,
		undone + "request.headers.X-Request-Key = '{@key}'":         false,
		undone + "request.headers.Idempotency-Key = '{order}'":      false,
		undone + "request.query.key = '{key}'":                      false,
		undone + "request.query.page_token = '{next}'":              false,
	} {
		err := parseStated(t, keyedService, rest).CheckStated("f")
		if (err != nil) != isExposed || isExposed && (!strings.Contains(err.Error(), "without verified TLS") || strings.Contains(err.Error(), "hunter2")) {
			t.Errorf("%s: %v", rest, err)
		}
		for _, safe := range []string{keyedService + "trust_network = true", strings.Replace(keyedService, "http:", "https:", 1)} {
			if err := parseStated(t, safe, rest).CheckStated("f"); err != nil {
				t.Errorf("%s\n%s: %v", safe, rest, err)
			}
		}
	}
}
