package smtpdriver

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"mime"
	"mime/quotedprintable"
	"net/mail"
	"slices"
	"strings"
	"time"

	"sluice/internal/catalog"
)

// messageID holds the key, so that an operator can look for a message that is in doubt.
func messageID(key string, message *catalog.Message) string {
	_, domain, _ := strings.Cut(message.From.Address, "@")
	return fmt.Sprintf("<%s@%s>", key, domain)
}

// lineFeeds leaves no CR, after which quotedprintable drops the next LF if only encoded bytes come between the two.
var lineFeeds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// compose returns a message in ASCII, with lines that any server takes.
func compose(message *catalog.Message, id string, now time.Time) []byte {
	var out bytes.Buffer
	header := func(name, value string) {
		if value != "" {
			fmt.Fprintf(&out, "%s: %s\r\n", name, value)
		}
	}
	header("Date", now.Format(time.RFC1123Z))
	header("Message-ID", id)
	header("From", message.From.String())
	header("To", addressList(message.To))
	header("Reply-To", addressList(message.ReplyTo))
	header("Subject", encodeSubject(message.Subject))
	header("MIME-Version", "1.0")
	header("Content-Type", "text/plain; charset=utf-8")
	header("Content-Transfer-Encoding", "quoted-printable")
	out.WriteString("\r\n")
	body := quotedprintable.NewWriter(&out)                      // which turns each LF into CRLF
	_, _ = io.WriteString(body, lineFeeds.Replace(message.Text)) // a buffer takes it all
	_ = body.Close()
	return out.Bytes()
}

// encodeSubject also encodes ASCII that a reader would alter: outer spaces, and text that looks like an encoded word.
func encodeSubject(subject string) string {
	if !strings.Contains(subject, "=?") && strings.TrimSpace(subject) == subject {
		return strings.ReplaceAll(mime.QEncoding.Encode("utf-8", subject), "?= =?", "?=\r\n =?")
	}
	const runesInWord = 10 // which keeps each line within the 76 bytes that RFC 2047 allows
	var words []string
	for runes := range slices.Chunk([]rune(subject), runesInWord) {
		words = append(words, "=?utf-8?b?"+base64.StdEncoding.EncodeToString([]byte(string(runes)))+"?=")
	}
	return strings.Join(words, "\r\n ")
}

func addressList(addresses []*mail.Address) string {
	spelled := make([]string, len(addresses))
	for i, address := range addresses {
		spelled[i] = address.String()
	}
	return strings.Join(spelled, ",\r\n ")
}
