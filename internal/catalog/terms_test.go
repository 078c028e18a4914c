package catalog

import (
	"strings"
	"testing"
)

const mailConfig = `
[services.post]
url = "http://post.invalid"
done = "2xx"
dedupe = "key"
[tools.mail]
service = "post"
request = { path = "/mail" }
`

func changedMail(t *testing.T, old, changed string) *Catalog {
	t.Helper()
	c, err := Parse("test", []byte(strings.Replace(mailConfig, old, changed, 1)))
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestTermsChangeOnlyWithWhatIsSentOrHowItIsResent(t *testing.T) {
	before := changedMail(t, "", "").Tools["mail"].Terms
	for _, c := range []struct {
		old, changed string
		same         bool
	}{
		{"post.invalid", "moved.invalid", true},
		{"dedupe", "concurrency = 3\ndedupe", true},
		{"request", "approval = '1h'\nretired = true\ndescription = 'Mails.'\nrequest", true},
		{`{ path = "/mail" }`, "{path='/mail'} # the same", true},
		{`"key"`, `"none"`, false},
		{"dedupe", "key_header = 'Key'\ndedupe", false},
		{"/mail", "/v2/mail", false},
		{"request", "tier = 'bufferable'\nrequest", false},
		{"request", "order = 'all'\nrequest", false},
		{"request", "resources = ['inbox']\nrequest", false},
	} {
		if same := changedMail(t, c.old, c.changed).Tools["mail"].Terms == before; same != c.same {
			t.Errorf("with %q the terms are the same: %v", c.changed, same)
		}
	}
}

func TestACredentialThatIsWrittenOutIsRefusedAndNotQuoted(t *testing.T) {
	t.Setenv("KEY", "hunter2")
	for line, refused := range map[string]bool{
		`url = "http://ann:hunter2@post.invalid"`:                                     true,
		"url = 'http://post.invalid'\nheaders = { Authorization = 'Bearer hunter2' }": true,
		"url = 'http://post.invalid'\nheaders = { X-Api-Key = 'hunter2' }":            true,
		`url = "http://ann:${KEY}@post.invalid:80"`:                                   false,
		"url = 'http://post.invalid'\nheaders = { Authorization = 'Bearer ${KEY}' }":  false,
		"url = 'http://post.invalid:80'\nheaders = { Accept = 'text/plain' }":         false,
	} {
		err := changedMail(t, `url = "http://post.invalid"`, line).CheckNoSecrets()
		if (err != nil) != refused || refused && strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s: got %v", line, err)
		}
	}
}
