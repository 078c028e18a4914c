package catalog

import (
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
)

var variablePattern = regexp.MustCompile(`\$\{\w+\}`)

// expand reads a string, replaces each ${NAME} in it, and notes those values as secrets.
func expand(t *table, key string, service *Service) (text string, complete bool) {
	complete = true
	text = variablePattern.ReplaceAllStringFunc(t.text(key, ""), func(variable string) string {
		name := variable[2 : len(variable)-1]
		value := os.Getenv(name)
		if value == "" {
			t.failf(key, "the environment variable %s is not set", name)
			complete = false
		}
		service.Secrets = append(service.Secrets, value)
		return value
	})
	return text, complete
}

func parseURL(t *table, service *Service, schemes ...string) *url.URL {
	text, complete := expand(t, "url", service)
	parsed, err := url.Parse(text)
	if complete && (err != nil || !slices.Contains(schemes, parsed.Scheme) || parsed.Hostname() == "") {
		t.failf("url", "must be an %s:// URL", strings.Join(schemes, ":// or ")) // never quoted: it may be a secret
	}
	return parsed
}
