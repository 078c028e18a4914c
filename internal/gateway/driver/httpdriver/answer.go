package httpdriver

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"
	"golang.org/x/text/encoding/htmlindex"

	"sluice/internal/catalog"
	"sluice/internal/catalog/template"
	"sluice/internal/gateway/driver"
)

var null = []byte("null")

// byteOrderMark is put before JSON by some servers, and is no part of it.
var byteOrderMark = []byte("\ufeff")

// inUTF8 decodes a body that is not UTF-8 by the charset that it states. It leaves one that this would damage, which is then no result.
func inUTF8(r response) []byte {
	if utf8.Valid(r.body) {
		return r.body
	}
	_, parameters, _ := mime.ParseMediaType(r.contentType)
	charset, err := htmlindex.Get(parameters["charset"])
	if err != nil {
		return r.body
	}
	decoded, err := charset.NewDecoder().Bytes(r.body)
	if err != nil || bytes.ContainsRune(decoded, utf8.RuneError) {
		return r.body
	}
	return decoded
}

// classify reads a request's fate from the signs that its answer shows.
func (d *Driver) classify(evidence *catalog.Evidence, r response) driver.Answer {
	answer := driver.Answer{ServiceTime: serviceTime(r.serverTiming)}
	r.body = driver.Mend(r.body) // so that the signs see what the result will say
	if isWebPage(r) {            // a proxy's login page or a maintenance page can have any status
		evidence = evidence.ByBody()
	}
	success, refusal := evidence.Done.Match(r.status, r.body), evidence.Refused.Match(r.status, r.body)
	done, absent := success != nil, evidence.Absent.Match(r.status, r.body) != nil
	bodyShowsSign := done && success.ReadsBody() || refusal != nil && refusal.ReadsBody()
	throttled := d.service.HTTP.Throttled.Shown(r.status, r.headers, r.body)
	switch {
	case throttled && done && success.ReadsBody(): // the signs contradict each other
		answer.Particular = true
	case throttled:
		answer.Kind = driver.Retry
	case d.service.HTTP.InDoubt.Shown(r.status, r.headers, r.body):
		answer.Saved, answer.Particular = true, true
	case !bodyShowsSign && mayHideSign(evidence, r): // a 200 may have said {"ok":false}
		answer.Particular = isFromService(r)
	case done && (refusal != nil || absent): // the signs contradict each other
		answer.Particular = true
	case absent:
		answer.Kind = driver.NotSeen
	case refusal != nil:
		answer.Kind, answer.StatusOnly = driver.Refused, !refusal.ReadsBody()
	case done, evidence.Done == nil && r.status/100 == 2 && (!evidence.NeedsBody(r.status) || isWhole(r)):
		answer.Kind = driver.Done
		return answer
	case slices.Contains(d.service.HTTP.Retry, r.status):
		answer.Kind, answer.Status = driver.Retry, r.status
	case evidence.Refused == nil && slices.Contains(d.service.HTTP.Refuse, r.status):
		answer.Kind, answer.StatusOnly = driver.Refused, true
	default:
		answer.Particular, answer.Status = isFromService(r), r.status
	}
	answer.RetryAfter = driver.RetryAfter(r.retryAfter, r.date)
	answer.Throttled = throttled || r.status == http.StatusTooManyRequests && answer.Kind != driver.Refused
	answer.Reason = fmt.Sprintf("service %s answered %d", d.service.Name, r.status)
	if len(r.body) > 0 {
		answer.Reason += fmt.Sprintf(": %.200s", d.shown(r))
	}
	if answer.Kind == driver.NoAnswer && mayBeRefusal(evidence, r) {
		answer.Reason += "; if that is the service's own refusal, describe it under refused"
	} else if answer.Kind == driver.NoAnswer && r.status/100 == 2 && isWebPage(r) {
		answer.Reason += "; that is a web page, which only a sign with contains can match"
	} else if answer.Kind == driver.NoAnswer && mayBeCut(r) {
		answer.Reason += "; " + mayBeCutReason
	}
	return answer
}

// mayBeRefusal reports whether an answer has a status that both services and their ingresses send,
// and nothing has been declared to tell the two apart.
func mayBeRefusal(evidence *catalog.Evidence, r response) bool {
	switch r.status {
	case http.StatusForbidden, http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusGone:
		return len(evidence.Refused) == 0
	}
	return false
}

func mayHideSign(evidence *catalog.Evidence, r response) bool {
	return evidence.NeedsBody(r.status) && isDamaged(r) || evidence.MayHideRefusal(r.status, r.body)
}

var htmlTag = regexp.MustCompile(`(?i)<(!doctype\s+html|html|meta)[\s>]`)

// isWebPage reports whether a body says that it is HTML, or looks so. Many frameworks call everything HTML
// unless they are told otherwise, so that label is not believed of JSON or of an empty body.
func isWebPage(r response) bool {
	body := r.body
	if r.tooLong {
		body = bytes.TrimPrefix(r.head, byteOrderMark)
	}
	body = bytes.TrimSpace(body)
	head := body[:min(len(body), headBytes)]
	if bytes.HasPrefix(head, []byte("<")) && (strings.HasPrefix(http.DetectContentType(head), "text/html") || htmlTag.Match(head)) {
		return true
	}
	media := strings.ToLower(strings.TrimSpace(r.contentType))
	if !strings.HasPrefix(media, "text/html") && !strings.HasPrefix(media, "application/xhtml+xml") {
		return false
	}
	if r.tooLong {
		return len(head) == 0 || head[0] != '{' && head[0] != '['
	}
	return len(body) > 0 && !gjson.ValidBytes(body)
}

const mayBeCutReason = "its answer may have been cut short, since it has no Content-Length and is not whole JSON"

// mayBeCut reports whether neither HTTP nor the body itself shows that all of the body came. A number may have had more digits.
func mayBeCut(r response) bool {
	return r.unframed && !r.tooLong && (!gjson.ValidBytes(r.body) || unicode.IsDigit(rune(r.body[len(r.body)-1])))
}

// isDamaged reports whether a body may hide a sign, because it is too long, cut short, or neither text nor JSON,
// as when it is compressed.
func isDamaged(r response) bool {
	return r.tooLong || isCutShort(r.body) || mayBeCut(r) || !utf8.Valid(r.body) && !gjson.ValidBytes(r.body)
}

// isFromService reports whether an answer that shows no sign is evidence that the service is up. A maintenance page,
// a bare redirect or an ingress's 404 comes for every request of an outage, and would have the whole backlog parked.
func isFromService(r response) bool {
	switch {
	case r.status >= 500, r.status == http.StatusProxyAuthRequired:
		return false
	case r.status/100 == 3, r.status == http.StatusNotFound:
		return gjson.ValidBytes(r.body)
	}
	return !isWebPage(r)
}

// isWhole reports whether a body could have shown a sign. One that is too long, or cut short, may have been a refusal.
func isWhole(r response) bool {
	body := bytes.TrimSpace(r.body)
	return !r.tooLong && (len(body) == 0 || body[0] != '{' && body[0] != '[' || gjson.ValidBytes(body))
}

// result returns the body of a success as compact JSON without credentials, or nothing if that would not be what the service said.
func (d *Driver) result(r response) []byte {
	if !utf8.Valid(r.body) || isCutShort(r.body) || mayBeCut(r) {
		return nil
	}
	return d.credentials.Redact(compact(r))
}

// isCutShort reports whether a body is the start of a JSON object or list.
// HTTP cannot show that of a body which ends when its connection does.
func isCutShort(body []byte) bool {
	if isWhole(response{body: body}) {
		return false
	}
	_, err := jsontext.AppendFormat(nil, body, jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true))
	return errors.Is(err, io.ErrUnexpectedEOF)
}

// unreadable says why the successful answer to a read has no result, if its body is damaged.
func unreadable(answer driver.Answer, r response) driver.Answer {
	switch {
	case isCutShort(r.body):
		answer.Kind, answer.Reason = driver.NoAnswer, "its answer was cut short"
	case mayBeCut(r):
		answer.Kind, answer.Reason = driver.NoAnswer, mayBeCutReason
	case !utf8.Valid(r.body):
		answer.Kind, answer.Reason = driver.Failed, "its answer is not UTF-8"
	}
	return answer
}

// shown returns the body of a failure as compact JSON without any secret.
func (d *Driver) shown(r response) []byte { return d.bounded(d.secrets.Hide(compact(r))) }

func (d *Driver) bounded(value []byte) []byte {
	if len(value) > d.service.MaxAnswer {
		return nil
	}
	return value
}

// compact returns null for an empty body, a string for one that is not JSON, and nothing for one that is too long.
func compact(r response) []byte {
	switch {
	case r.tooLong:
		return nil
	case len(r.body) == 0:
		return slices.Clone(null)
	}
	value, err := jsontext.AppendFormat(nil, r.body)
	if err != nil {
		value, err = jsontext.AppendFormat(nil, driver.Mend(r.body))
	}
	if err != nil {
		return template.AppendString(nil, string(r.body))
	}
	return value
}

// readRecord takes a version, and a value or a balance, from a body. It changes
// nothing unless both are there.
func readRecord(answer *driver.Answer, records *catalog.Records, body []byte) bool {
	if records.Account { // a record's value is not mended, since it would be written back so
		body = driver.Mend(body)
	}
	body, err := jsontext.AppendFormat(nil, body)
	if err != nil {
		return false
	}
	version, err := strconv.ParseUint(gjson.GetBytes(body, records.VersionPath).Raw, 10, 64)
	if err != nil && (records.Account || !records.Service.Decides) {
		return false
	}
	switch value := gjson.GetBytes(body, records.ValuePath); {
	case records.Account:
		balance, err := strconv.ParseInt(value.Raw, 10, 64)
		if err != nil {
			return false
		}
		answer.Balance = &balance
	case !value.Exists():
		return false // a wrong value_path must not make every record look deleted
	case value.Type != gjson.Null:
		answer.Value = []byte(value.Raw)
	}
	answer.Version = version
	return true
}

// serviceTime reads "total;dur=12.5" from a Server-Timing header.
func serviceTime(timing string) time.Duration {
	for metric := range strings.SplitSeq(timing, ",") {
		name, parameters, _ := strings.Cut(strings.TrimSpace(metric), ";")
		_, duration, _ := strings.Cut(parameters, "dur=")
		duration, _, _ = strings.Cut(duration, ";")
		if ms, err := strconv.ParseFloat(duration, 64); name == "total" && err == nil && ms > 0 && ms < 1e9 {
			return time.Duration(ms * float64(time.Millisecond))
		}
	}
	return 0
}
