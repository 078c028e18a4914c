package catalog

import (
	"strings"
	"testing"
)

func TestAMailThatCannotBeMadeIsRefusedAtTheCall(t *testing.T) {
	const tool = "[tools.t]\nservice = 's'\nrequest = { from = 'a+{@key}@b.c', to = '{to}', subject = '{subject} [{@key}]', text = '{text} {@key}' }\n"
	keyed := parseStated(t, smtpService, tool).Tools["t"]
	for arguments, allowed := range map[string]bool{
		`{"to":"a@b.c","subject":"s","text":"t"}`:                                true,
		`{"to":"{{sluice:0.to}}","subject":"s","text":"t"}`:                      true,
		`{"to":["{{sluice:0.to}}","a@b.c"],"subject":"s","text":"t"}`:            true,
		`{"to":["{{sluice:0.to}}","not an address"],"subject":"s","text":"t"}`:   false,
		`{"to":"a@b.c","subject":"two\nlines","text":"t"}`:                       false,
		`{"to":"a@b.c","subject":"s"}`:                                           false,
		`{"to":"a@b.c","subject":"` + strings.Repeat("s", 890) + `","text":"t"}`: false,
	} {
		if _, err := keyed.Bind(arguments); (err == nil) != allowed {
			t.Errorf("%.100s: %v", arguments, err)
		}
	}

	const arguments = `{"to":"a@b.c","subject":"s","text":"t"}`
	held := strings.Replace(tool, "[{@key}]", "[{@hold.id}]", 1)
	if _, err := parseStated(t, smtpService, held).Tools["t"].Bind(arguments); err == nil {
		t.Error("a mail is accepted whose subject needs a hold that its tool lacks")
	}
	held += "hold = 'h'\n" + strings.Replace(holdTool, "'s'", "'web'", 1) + "[services.web]\n" + keyedService
	call, err := parseStated(t, smtpService, held).Tools["t"].Bind(arguments)
	if err != nil {
		t.Fatal(err)
	}
	if call.CheckHold([]byte(`{"id":"7"}`)) != nil || call.CheckHold([]byte(`{"id":"7\n"}`)) == nil {
		t.Error("the mail is not judged by its hold's result")
	}
}
