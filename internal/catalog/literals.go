package catalog

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/pelletier/go-toml/v2"
)

var (
	// passwordPattern finds the password of a URL, before its host or in its query.
	passwordPattern = regexp.MustCompile(`://[^/@:]*:([^/@]+)@|[?&]password=([^&]+)`)
	// credentialPattern matches the name of a header or a variable that usually holds a credential.
	credentialPattern = regexp.MustCompile(`(?i)(^|[-_])(authorization|cookie|password|secret|token|api[-_]?key)$`)
)

// CheckNoSecrets refuses a text in which a service's credential is written out, because the text goes
// into the log, into backups and to every viewer. It knows credentials by their usual places.
func (c *Catalog) CheckNoSecrets() error {
	var file struct {
		Services map[string]struct {
			URL          string
			Headers, Env map[string]string
			OAuth        *struct {
				ClientSecret string `toml:"client_secret"`
			}
		}
	}
	if err := toml.Unmarshal([]byte(c.Text), &file); err != nil {
		return err
	}
	var mistakes []error
	check := func(field, value string) {
		if !variablePattern.MatchString(value) {
			mistakes = append(mistakes, fmt.Errorf("services.%s: the cluster stores this file, so write the credential as ${NAME}, "+
				"and set that variable for every gateway", field))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(file.Services)) {
		service := file.Services[name]
		if password := passwordPattern.FindStringSubmatch(service.URL); password != nil {
			check(name+".url", password[1]+password[2])
		}
		if service.OAuth != nil {
			check(name+".oauth.client_secret", service.OAuth.ClientSecret)
		}
		for table, values := range map[string]map[string]string{"headers": service.Headers, "env": service.Env} {
			for key, value := range values {
				if credentialPattern.MatchString(key) {
					check(name+"."+table+"."+key, value)
				}
			}
		}
	}
	return errors.Join(mistakes...)
}
