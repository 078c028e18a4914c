package mcpdriver

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/tidwall/gjson"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/gateway/driver/access"
	"sluice/internal/jsonvalue"
)

// Driver is a driver.Driver for one server.
type Driver struct {
	driver.Unsupported
	*sessions
	listings             listings
	secrets, credentials *driver.Redactor
}

// New returns a driver that connects, or starts its server, when it is first used.
func New(service *catalog.Service) *Driver {
	d := &Driver{
		sessions:    newSessions(service),
		secrets:     driver.NewRedactor(slices.Concat(service.Credentials, service.Secrets), service.Keys...),
		credentials: driver.NewRedactor(service.Credentials, driver.Unmistakable(service.Keys)...),
	}
	d.bearer = access.NewBearer(service, d.credentials, d.secrets)
	return d
}

// Send implements driver.Driver.
func (d *Driver) Send(ctx context.Context, deadline time.Time, call *driver.Call) (fate driver.Answer) {
	began := time.Now()
	preparing, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	s, failure := d.session(preparing, call.Unrepeatable())
	if failure != nil {
		return *failure
	}
	defer d.release(s)
	if call.Unrepeatable() {
		defer func() { s.awaited.Store(fate.Throttled || fate.NotSent) }()
	}
	upstream := call.Request().Upstream
	arguments := upstream.Arguments.Append(nil, call.Values())
	headers, failure := d.prepare(preparing, s, call.Request(), arguments)
	if failure != nil {
		return *failure
	}
	answerBy := deadline
	if call.Unrepeatable() {
		answerBy = driver.AnswerBy(began, deadline)
	}
	ctx, hangUp := context.WithDeadline(ctx, answerBy)
	defer hangUp()
	ctx, post := watchPost(access.WithRequest(ctx, access.Request{Endpoint: call.Request(), Key: call.Key}))
	post.headers, post.sendBy = headers, deadline
	result, err := s.call(ctx, &mcp.CallToolParams{Name: upstream.Tool, Arguments: json.RawMessage(arguments)})
	if err == nil {
		return d.answer(call, result, valueOf(post.raw()))
	}
	d.tendAfterFailure(ctx, s, call, post)
	if s.isUnconfirmed() && post.badStatus.Load() && post.turnedAway.Load() == nil { // the server may have gone back to sessions
		d.drop(s)
		d.dropFree()
		if call.Tool.Tier == catalog.Read && d.hasGoneBack(preparing) {
			return driver.Answer{Kind: driver.Retry, Reason: "the server has gone back to a revision with sessions"}
		}
	}
	switch reply, turnedAway := post.failure(), post.turnedAway.Load(); {
	case turnedAway != nil:
		return *turnedAway
	case !post.begun.Load(): // as when the session has just ended
		return driver.Unsent("not sent: " + driver.Describe(err))
	case reply == nil:
		return driver.Answer{Reason: "no answer: " + driver.Describe(err)}
	default:
		return d.failed(call, reply)
	}
}

// prepare returns the headers of a call that may now go in a session, or else that call's fate.
func (d *Driver) prepare(ctx context.Context, s *session, request *catalog.Request, arguments []byte) (http.Header, *driver.Answer) {
	if s.suspect.Load() {
		return nil, new(driver.Unsent("not sent, as a call has timed out and the server may have hung"))
	}
	if failure := s.confirm(ctx, request); failure != nil {
		if !failure.Throttled {
			d.drop(s)
			d.dropFree()
		}
		return nil, failure
	}
	return d.headersFor(ctx, s, request.Upstream.Tool, arguments)
}

// tendAfterFailure decides what becomes of a session in which a call has failed.
func (d *Driver) tendAfterFailure(ctx context.Context, s *session, call *driver.Call, post *post) {
	switch turnedAway := post.turnedAway.Load(); {
	case turnedAway != nil && turnedAway.Throttled: // or handshakes would use up the server's rate
		s.throttled.Store(&throttledCall{call.Request(), turnedAway.RetryAfter})
	case d.shared() && errors.Is(ctx.Err(), context.DeadlineExceeded):
		d.probe(s)
	case post.failure() == nil && (ctx.Err() == nil || !d.shared()):
		d.drop(s)
	}
}

// failed reads a protocol error, which refuses a call only if it shows a declared sign. Its code alone
// proves nothing: the official TypeScript server has sent "invalid params" after running a tool whose result was malformed.
func (d *Driver) failed(call *driver.Call, reply *jsonrpc.Error) driver.Answer {
	answer := driver.Answer{
		Reason:     fmt.Sprintf("service %s answered %d: %s", d.service.Name, reply.Code, d.secrets.Quote(reply.Message)),
		Particular: true,
	}
	if reply.Code == codeHeaderMismatch {
		d.listings.forget()
	}
	body, _ := json.Marshal(reply) // it has just been decoded
	if call.Request().Refused.Match(http.StatusOK, body, reply.Message, string(reply.Data)) != nil {
		answer.Kind = driver.Refused
	} else if call.Tool.Tier == catalog.Read {
		answer.Kind, answer.Raised = driver.Failed, true
	}
	return answer
}

// answer reads a tool's result. An error refuses a call only if it shows a declared sign: the
// official servers also report an error when the tool has run to its end and returned a malformed result.
// An error is never a success, though it may show that sign, as a declined charge has an id too.
// A read that has crashed looks like one that found nothing, and a workflow must not commit on that "no".
func (d *Driver) answer(call *driver.Call, result *mcp.CallToolResult, value []byte) driver.Answer {
	evidence, texts := call.Request().Evidence, textsIn(result, value)
	done, refused := evidence.Done.Match(http.StatusOK, value, texts...) != nil, evidence.Refused.Match(http.StatusOK, value, texts...) != nil
	refused = refused || evidence.ErrorsRefuse && result.IsError
	kind := typeOf(result)
	failed, what := result.IsError || kind != "complete", "reported an error"
	var answer driver.Answer
	switch {
	case result.NeedsInput():
		what = "asked for input, which Sluice cannot give"
	case kind != "complete": // such as a task that is still working, in which no sign means what it does in a result
		what, refused = fmt.Sprintf("gave a result of the unknown type %.40q", d.secrets.Hide([]byte(kind))), false
	case !refused && !failed && mayHideRefusal(&evidence, result, value):
		what = "answered with text around its JSON"
	case !refused && !failed && (done || evidence.Done == nil && (value != nil || evidence.Refused == nil)):
		answer = driver.Answer{Kind: driver.Done}
		answer.SetResult(d.credentials.Redact(value), d.service)
		return answer
	case !failed:
		what = "answered"
	}
	if refused && !done {
		answer.Kind = driver.Refused
	} else if failed && call.Tool.Tier == catalog.Read {
		answer.Kind, answer.Raised = driver.Failed, result.IsError
	}
	value = d.secrets.Hide(value)
	answer.Value, answer.Particular = d.bounded(value), true
	answer.Reason = fmt.Sprintf("service %s %s: %.300s", d.service.Name, what, value)
	return answer
}

// typeOf returns a result's resultType, which the library shows only in its JSON. Older revisions have none.
func typeOf(result *mcp.CallToolResult) string {
	bare := *result
	bare.Content, bare.StructuredContent = nil, nil
	text, _ := json.Marshal(&bare) // it has just been decoded
	return cmp.Or(gjson.GetBytes(text, "resultType").Str, "complete")
}

// textsIn returns the server's own spelling of each text that is part of a result's value. The value has compacted a text
// that is JSON, and escaped any other, so the sign contains = '"status": "declined"' would never be found there.
// A text that only accompanies structured content is left out, since "tell us if it is declined" refuses nothing.
func textsIn(result *mcp.CallToolResult, value []byte) (texts []string) {
	for _, content := range result.Content {
		part, isText := content.(*mcp.TextContent)
		if !isText {
			continue
		}
		quoted, _ := jsontext.AppendQuote(nil, part.Text) // which mends what is not UTF-8
		compact, err := jsontext.AppendFormat(nil, driver.Mend([]byte(part.Text)))
		isPart := err == nil && (bytes.Contains(value, compact) || jsonvalue.EqualFunc(compact, value, eitherIsRounded))
		if result.StructuredContent == nil || bytes.Contains(value, quoted) || isPart {
			texts = append(texts, part.Text)
		}
	}
	return texts
}

// eitherIsRounded allows for a library that has passed the text, or the structured content, through floats.
func eitherIsRounded(a, b string) bool {
	return jsonvalue.SameOrRounded(a, b) || jsonvalue.SameOrRounded(b, a)
}

// mayHideRefusal reports whether a result that shows no sign in its body has a text that may contain a refusal's JSON.
func mayHideRefusal(evidence *catalog.Evidence, result *mcp.CallToolResult, value []byte) bool {
	if result.StructuredContent != nil || evidence.ByBody().Done.Match(http.StatusOK, value, textsIn(result, value)...) != nil {
		return false
	}
	if len(result.Content) <= 1 {
		return evidence.MayHideRefusal(http.StatusOK, value)
	}
	return slices.ContainsFunc(gjson.GetBytes(value, "#.text").Array(), func(text gjson.Result) bool {
		return evidence.MayHideRefusal(http.StatusOK, []byte(text.Raw))
	})
}

func (d *Driver) bounded(value []byte) []byte {
	if len(value) > d.service.MaxAnswer {
		return nil
	}
	return value
}

// valueOf returns a result's structured content; or else its one text, as JSON if it is that; or else its whole content.
func valueOf(result []byte) []byte {
	result = driver.Mend(result)
	value := gjson.GetBytes(result, "structuredContent")
	if value.Type == gjson.Null {
		value = gjson.GetBytes(result, "content")
		if parts := value.Array(); len(parts) == 1 && parts[0].Get("type").Str == "text" {
			value = parts[0].Get("text")
			if parsed, err := jsontext.AppendFormat(nil, driver.Mend([]byte(value.Str))); err == nil {
				return parsed
			}
		}
	}
	compact, err := jsontext.AppendFormat(nil, value.Raw) // one spelling, in which a secret can be found
	if err != nil {
		return nil
	}
	return compact
}

// Tools lists the server's tools.
func (d *Driver) Tools(ctx context.Context) ([]*mcp.Tool, error) {
	tools, failure := d.tools(ctx)
	if failure != nil {
		return nil, errors.New(failure.Reason)
	}
	return tools, nil
}

func (d *Driver) tools(ctx context.Context) (tools []*mcp.Tool, failure *driver.Answer) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout+d.service.Timeout)
	defer cancel()
	s, failure := d.session(ctx, false)
	if failure != nil {
		return nil, failure
	}
	defer d.release(s)
	for cursor := ""; ; {
		ctx, post := watchPost(ctx)
		page, err := s.ListTools(ctx, &mcp.ListToolsParams{Cursor: cursor})
		if turnedAway := post.turnedAway.Load(); turnedAway != nil {
			return nil, beforeTheCall(turnedAway)
		}
		if err != nil {
			return nil, new(driver.Unsent("cannot list its tools: " + driver.Describe(err)))
		}
		tools, cursor = append(tools, page.Tools...), page.NextCursor
		if cursor == "" {
			return tools, nil
		}
	}
}

// Check compares the configuration with the tools that the server lists, and calls none.
func (d *Driver) Check(ctx context.Context, c *catalog.Catalog) (mistakes []string) {
	offered, err := d.Tools(ctx)
	if err != nil {
		return []string{fmt.Sprintf("services.%s: %v", d.service.Name, err)}
	}
	for field, request := range c.Requests(d.service) {
		i := slices.IndexFunc(offered, func(tool *mcp.Tool) bool { return tool.Name == request.Upstream.Tool })
		if i < 0 {
			mistakes = append(mistakes, fmt.Sprintf("%s: the server has no tool %q", field, request.Upstream.Tool))
		} else if hints := offered[i].Annotations; request.Tool.Tier == catalog.Read && hints != nil && !hints.ReadOnlyHint {
			mistakes = append(mistakes, fmt.Sprintf("%s: its tier is read, but the server says that %q writes", field, request.Upstream.Tool))
		}
	}
	return mistakes
}
