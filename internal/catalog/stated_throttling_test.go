package catalog

import (
	"strings"
	"testing"
)

func TestAServiceWithNoKeysMustSayWhatA429Means(t *testing.T) {
	for keys, refused := range map[string]bool{
		`dedupe = "none"`:                                                  false,
		`dedupe = "none", retry_statuses = [503]`:                          true,
		`dedupe = "none", retry_statuses = [429, 503]`:                     false,
		`dedupe = "none", retry_statuses = [503], in_doubt.status = [429]`: false,
		`dedupe = "key", retry_statuses = [503]`:                           false,
	} {
		c, err := Parse("file", []byte(`services.s = { url = "http://s", done = "2xx", `+keys+` }
			tools.act = { service = "s", resources = [], never_refuses = true, request.path = "/" }`))
		if err != nil {
			t.Fatal(err)
		}
		if err := c.CheckStated("file"); (err != nil) != refused || refused && !strings.Contains(err.Error(), "add 429 to retry_statuses") {
			t.Errorf("%s: got %v", keys, err)
		}
	}
}
