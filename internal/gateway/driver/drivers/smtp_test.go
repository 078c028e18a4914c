package drivers_test

import (
	"encoding/pem"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/client"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/smtpdriver/smtptest"
)

func TestSMTPConforms(t *testing.T) {
	t.Parallel()
	conform(t, func(t *testing.T) subject {
		server := smtptest.Start(t, smtptest.Options{Password: secret})
		return subject{
			server: server.Address, mark: "\r\n.\r\n", greets: true,
			throttle: func(conn net.Conn) { fmt.Fprint(conn, "421 4.4.5 too many connections\r\n") },
			config: `
				[services.s]
				driver = "smtp"
				url = "smtp://sluice:${SLUICE_TEST_SECRET}@ADDRESS"
				plaintext = true
				timeout = "1m"
				[tools.act]
				service = "s"
				request = { from = "desk@example.com", to = "{name}@example.com", subject = "{name}", text = "Hello" }`,
			count: func(name string) int {
				return len(slices.DeleteFunc(server.Mailbox(), func(m smtptest.Mail) bool { return m.Subject != name }))
			},
		}
	})
}

const mailTool = `
	[tools.mail]
	service = "s"
	request = { from = "Désk <desk@example.com>", to = "{to}", subject = "Re: {subject}", text = "{text}" }`

func mailConfig(url, settings string) string {
	return fmt.Sprintf("[services.s]\ndriver = 'smtp'\ntimeout = '1m'\nurl = %q\n%s\n%s", url, settings, mailTool)
}

func TestArgumentsCannotEscapeTheirPlaceInAMail(t *testing.T) {
	t.Parallel()
	server := smtptest.Start(t, smtptest.Options{})
	c := startCluster(t, mailConfig("smtp://"+server.Address, "plaintext = true"))
	for _, hostile := range []client.Args{
		{"to": "a@example.com\r\nBcc: b@example.com", "subject": "x"},
		{"to": "a@example.com, b@example.com", "subject": "x"},
		{"to": `"a> NOTIFY=NEVER <b"@example.com`, "subject": "x"},
		{"to": "=?utf-8?q?a=0D=0ABcc:_b?= <a@example.com>", "subject": "x"},
		{"to": []string{}, "subject": "x"},
		{"to": "a@example.com", "subject": "x\nBcc: b@example.com"},
		{"to": "a@example.com", "subject": strings.Repeat("x", 1000)},
	} {
		hostile["text"] = "x"
		if err := c.run([]call{{"mail", hostile}}, nil); codeOf(err) != api.Error_INVALID {
			t.Errorf("%q: got %v", hostile, err)
		}
	}

	subject := strings.Repeat("ü", 400)
	text := "one\r\n.\r\nMAIL FROM:<b@example.com>\n.\n" + strings.Repeat("é", 3000) + "\r\n"
	must(t, c.run([]call{
		{"mail", client.Args{"to": []string{"B <a@example.com>", "c@example.com"}, "subject": subject, "text": text}},
		{"mail", client.Args{"to": "a@example.com", "subject": "{{sluice:0.message_id}}", "text": "x"}},
	}, nil))
	c.Drain(t)
	got := server.Mailbox()
	if len(got) != 2 || fmt.Sprint(got[0].To) != "[a@example.com c@example.com]" || got[0].Subject != "Re: "+subject ||
		got[0].Text != strings.ReplaceAll(text, "\n.\n", "\r\n.\r\n") || got[1].Subject != "Re: "+got[0].Header.Get("Message-ID") {
		t.Errorf("got %q", got)
	}
}

func TestWhatAMailServerSaysDecidesTheFate(t *testing.T) {
	t.Parallel()
	certified := httptest.NewTLSServer(nil) // for its certificate
	certified.Close()
	ca := filepath.Join(t.TempDir(), "ca.pem")
	must(t, os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certified.Certificate().Raw}), 0o600))
	secure := smtptest.Start(t, smtptest.Options{TLS: certified.TLS, Password: secret})
	plain := smtptest.Start(t, smtptest.Options{})
	login, trust := "smtp://u:${SLUICE_TEST_SECRET}@"+secure.Address, fmt.Sprintf("ca_file = %q", ca)

	for _, test := range []struct {
		url, settings, to string
		kind              driver.Kind
		reason            string
	}{
		{login, trust, "a", driver.Done, ""},
		{login, trust, "busy", driver.Retry, "451"},
		{login, trust, "unknown", driver.Refused, "550"},
		{login, "", "a", driver.Retry, "certificate"},
		{"smtp://u:not-the-password@" + secure.Address, trust, "a", driver.Retry, "[secret] is the wrong password"},
		{"smtp://" + secure.Address, trust, "a", driver.Retry, "530"},
		{"smtp://" + plain.Address, "", "a", driver.Retry, "no STARTTLS"},
	} {
		tools, d := open(t, mailConfig(test.url, test.settings))
		arguments := fmt.Appendf(nil, `{"to":["first@example.com","%s@example.com"],"subject":"x","text":"x"}`, test.to)
		answer := d.Send(t.Context(), time.Now().Add(maxWait), &driver.Call{Tool: tools.Tools["mail"], Arguments: arguments, Key: "k"})
		if answer.Kind != test.kind || !strings.Contains(answer.Reason, test.reason) {
			t.Errorf("%+v: got %+v", test, answer)
		}
	}
	if sent := len(secure.Mailbox()) + len(plain.Mailbox()); sent != 1 {
		t.Errorf("%d were sent", sent)
	}
}

func TestMailsToAMistypedDomainDoNotStopOtherMail(t *testing.T) {
	t.Parallel()
	server := smtptest.Start(t, smtptest.Options{})
	c := startCluster(t, mailConfig("smtp://"+server.Address, "plaintext = true\nretry_for = '2s'"))
	for _, to := range append(slices.Repeat([]string{"busy@example.com"}, 16), "a@example.com") {
		must(t, c.run([]call{{"mail", client.Args{"to": to, "subject": "x", "text": "x"}}}, nil))
	}
	await(t, func() bool { return len(server.Mailbox()) == 1 })
	if parked := c.awaitParked(); parked.InDoubt || !strings.Contains(parked.Reason, "451") {
		t.Errorf("got %v", parked)
	}
}

func TestAMailServersOwnTroubleIsNotBlamedOnTheMail(t *testing.T) {
	t.Parallel()
	server := smtptest.Start(t, smtptest.Options{})
	tools, d := open(t, mailConfig("smtp://"+server.Address, "plaintext = true"))
	for to, blamed := range map[string]bool{"busy": true, "outage": false, "quota": false} {
		arguments := fmt.Appendf(nil, `{"to":"%s@example.com","subject":"x","text":"x"}`, to)
		call := &driver.Call{Tool: tools.Tools["mail"], Arguments: arguments, Key: "k"}
		answer := d.Send(t.Context(), time.Now().Add(maxWait), call)
		if answer.Kind != driver.Retry || answer.Particular != blamed {
			t.Errorf("%s: got %+v", to, answer)
		}
	}
}

func TestAMailKeepsEveryLineBreak(t *testing.T) {
	t.Parallel()
	server := smtptest.Start(t, smtptest.Options{})
	tools, d := open(t, mailConfig("smtp://"+server.Address, "plaintext = true"))
	arguments := []byte(`{"to":"a@example.com","subject":"x","text":"a\ré\nb\r\n"}`)
	answer := d.Send(t.Context(), time.Now().Add(maxWait), &driver.Call{Tool: tools.Tools["mail"], Arguments: arguments, Key: "k"})
	if got := server.Mailbox(); len(got) != 1 || got[0].Text != "a\r\né\r\nb\r\n" {
		t.Errorf("got %q and %q", answer.Reason, got)
	}
}
