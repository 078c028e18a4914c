package catalog

import (
	"fmt"
	"strings"
	"testing"
)

const oauthLine = "oauth = { url = 'https://login.invalid', client_id = 'us', client_secret = 'hunter2' }\n"

func TestAServiceLogsInInOneWay(t *testing.T) {
	for lines, want := range map[string]string{
		oauthLine + "token_file = 't'":                  "services.s.oauth: sets the header Authorization, and so does token_file",
		"token_file = 't'\nheaders.authorization = 'x'": "and so does headers.authorization",
		"key_file = 'k'":                                "services.s.cert_file: a client certificate needs this key",
		"oauth.url = 'https://login.invalid'":           "services.s.oauth.client_secret",
	} {
		if _, err := Parse("f", []byte("[services.s]\nurl = 'https://s.invalid'\n"+lines)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: got %v", lines, err)
		}
	}
}

func TestAClientSecretIsNotStored(t *testing.T) {
	c, err := Parse("f", []byte("[services.s]\nurl = 'https://s.invalid'\n"+oauthLine))
	if err != nil {
		t.Fatal(err)
	}
	if got := fmt.Sprint(c.CheckNoSecrets()); !strings.HasPrefix(got, "services.s.oauth.client_secret") || strings.Contains(got, "hunter2") {
		t.Errorf("got %s", got)
	}
}
