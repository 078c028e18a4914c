package catalog

import (
	"cmp"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
)

var variablePattern = regexp.MustCompile(`\$\{\w+\}`)

// keyPattern matches the name of a header, a parameter or a variable whose value is no mere setting.
var keyPattern = regexp.MustCompile(`(?i)(auth|authorization|cookie|credentials?|key|pass(code|phrase|wd|word)?|pin|pwd?|secret|session|sig|signature|token)[-_]?\d*$`)

// expand reads a string, replaces each ${NAME} in it, and notes those values as secrets.
func expand(t *table, key string, service *Service) (text string, complete bool) {
	complete = true
	text = variablePattern.ReplaceAllStringFunc(t.text(key, ""), func(variable string) string {
		name := nameOf(variable)
		value := os.Getenv(name)
		if value == "" {
			t.failf(key, "the environment variable %s is not set", name)
			complete = false
		}
		if slices.Contains(service.public, name) {
			return value
		}
		service.Secrets = append(service.Secrets, value)
		if keyPattern.MatchString(key) || keyPattern.MatchString(name) {
			service.Keys = append(service.Keys, value)
		}
		if key != "url" { // an address is no credential, and results have links that start with it
			service.Credentials = append(service.Credentials, value)
		}
		return value
	})
	return text, complete
}

var (
	inTarget   = regexp.MustCompile(`://[^/?]*(\?|/.)`)
	pastHost   = regexp.MustCompile(`://[^/?]*[/?]`)
	namingHost = regexp.MustCompile(`[?&](user|host|hostaddr|port)=[^&]*$`)
)

// variablesAfterHost returns the values of the variables in the path and the query of a PostgreSQL URL, apart from those
// that name its user or its host there. It goes by their places, since a user and a database often have one name.
func variablesAfterHost(address string, public []string) (values []string) {
	for _, at := range variablePattern.FindAllStringIndex(address, -1) {
		before, variable := variablePattern.ReplaceAllStringFunc(address[:at[0]], valueOf), address[at[0]:at[1]]
		if !pastHost.MatchString(before) || namingHost.MatchString(before) || slices.Contains(public, nameOf(variable)) {
			continue
		}
		values = append(values, valueOf(variable))
		if unescaped, err := url.QueryUnescape(valueOf(variable)); err == nil {
			values = append(values, unescaped)
		}
	}
	return slices.Compact(values)
}

// hasSecretInTarget reports whether a variable gives any of an HTTP URL's path or query. It goes by their places, and not by their names:
// all of a webhook's URL is often one variable, whose path is the password.
func hasSecretInTarget(address string, public []string) bool {
	return slices.ContainsFunc(variablePattern.FindAllStringIndex(address, -1), func(at []int) bool {
		return !slices.Contains(public, nameOf(address[at[0]:at[1]])) && inTarget.MatchString(variablePattern.ReplaceAllStringFunc(address[:at[1]], valueOf))
	})
}

func nameOf(variable string) string  { return variable[2 : len(variable)-1] }
func valueOf(variable string) string { return os.Getenv(nameOf(variable)) }

func parseURL(t *table, service *Service, schemes ...string) *url.URL {
	service.secretInURL = service.secretInURL || hasSecretInTarget(t.text("url", ""), service.public)
	text, complete := expand(t, "url", service)
	parsed, err := url.Parse(text)
	if complete && (err != nil || !slices.Contains(schemes, parsed.Scheme) || parsed.Hostname() == "") {
		t.failf("url", "must be an %s:// URL", strings.Join(schemes, ":// or ")) // never quoted: it may be a secret
	}
	if err == nil {
		service.Credentials = append(service.Credentials, credentialsIn(parsed, service.Secrets)...)
		service.Keys = append(service.Keys, fromEnvironment(keysIn(parsed), service.Secrets)...)
	}
	return parsed
}

// keysIn returns a URL's password, and the values of the parameters that are named like credentials.
func keysIn(address *url.URL) []string {
	password, _ := address.User.Password()
	keys := []string{cmp.Or(password, address.User.Username())} // a user without a password is a token
	for name, values := range address.Query() {
		if keyPattern.MatchString(name) {
			keys = append(keys, values...)
		}
	}
	slices.Sort(keys)
	return keys
}

// fromEnvironment keeps those parts of a URL that are in one of the secrets.
func fromEnvironment(parts, secrets []string) []string {
	return slices.DeleteFunc(parts, func(part string) bool {
		return !slices.ContainsFunc(secrets, func(secret string) bool {
			unescaped, _ := url.QueryUnescape(secret)
			return strings.Contains(secret, part) || strings.Contains(unescaped, part)
		})
	})
}

// credentialsIn returns the password, the query's values and any token in the path, as far as they came from the environment.
func credentialsIn(address *url.URL, secrets []string) []string {
	password, _ := address.User.Password()
	parts := []string{cmp.Or(password, address.User.Username())} // a user without a password is a token
	for _, values := range inOrder(address.Query()) {
		parts = append(parts, values...)
	}
	parts = fromEnvironment(parts, secrets)
	for _, secret := range secrets {
		if secret != "" && strings.Contains(address.Path, secret) { // a variable that also has the host is an address
			parts = append(parts, secret)
		}
	}
	return parts
}
