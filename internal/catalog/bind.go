package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"sluice/api"
	"sluice/internal/catalog/placeholder"
	"sluice/internal/catalog/template"
	"sluice/internal/catalog/unset"
	"sluice/internal/transport/wire"
)

const (
	maxResource = 512 // bytes, in a resource or an ordering key
	maxMessage  = 1000
)

// Call is a tool with valid arguments, and what follows from them.
type Call struct {
	Tool *Tool
	// Arguments is compact JSON with one spelling for each string. Members keep their order.
	Arguments []byte
	// Resources are distinct, and a record tool has exactly one.
	Resources   []string
	Op          *wire.Op     // for a record tool; the caller may change it
	Search      *wire.Search // for a tool that searches
	OrderingKey string       // the ordering key, or empty
	// References are the placeholders in Arguments. The gateway checks that they are its workflow's.
	References []placeholder.Placeholder
	OfSnapshot bool   // it is a snapshot's read, so its database is to say which tables it has used
	expected   string // the document that a put must find, or empty
}

// Bind checks a call's arguments, which are a JSON object or empty, and works
// out what the call touches.
func (t *Tool) Bind(arguments string) (*Call, *api.Error) {
	arguments, expected := t.withoutExpected(arguments)
	if len(arguments) > t.maxArguments {
		return nil, &api.Error{
			Code:    api.Error_TOO_LARGE,
			Message: fmt.Sprintf("tool %s: the arguments are %d bytes, and runtime.max_arguments is %d", t.Name, len(arguments), t.maxArguments),
		}
	}
	call, err := t.bind(arguments)
	if err != nil {
		message := fmt.Sprintf("tool %s: %.*s", t.Name, maxMessage, err)
		return nil, &api.Error{Code: api.Error_INVALID, Message: strings.ToValidUTF8(message, "?")}
	}
	call.expected = expected
	return call, nil
}

func (t *Tool) bind(arguments string) (_ *Call, err error) {
	defer survive(&err)
	if err := t.CheckKeys(); err != nil {
		return nil, err
	}
	if arguments == "" {
		arguments = "{}"
	}
	compact, err := compactObject(arguments)
	if err != nil {
		return nil, fmt.Errorf("the arguments are not a JSON object: %w", err)
	}
	compact = t.op.unquoteDecimals(compact)
	if string(compact) != arguments {
		arguments = string(compact)
	}
	if err := t.validate(arguments); err != nil {
		return nil, fmt.Errorf("the arguments fail its schema: %w", err)
	}
	call := &Call{Tool: t, Arguments: compact}
	if call.References, err = placeholder.Find(arguments); err != nil {
		return nil, err
	}
	if len(call.References) > 0 && !t.Held() {
		return nil, errors.New("only a held call can reference a placeholder. " + placeholder.Advice)
	}
	values := &template.Values{Arguments: compact}
	if err := call.bindNames(values); err != nil {
		return nil, err
	}
	if err := cmp.Or(t.Request.checkSpelling(values), t.Undo.checkSpelling(values)); err != nil {
		return nil, err
	}
	return call, errors.Join(t.Request.check(values), t.Undo.check(values))
}

// validate checks arguments against the schema, which says nothing of a function's list of unset fields (F7).
func (t *Tool) validate(arguments string) error {
	if t.Request != nil && t.Request.Hosted {
		arguments, _ = unset.Split(arguments)
	}
	return t.schema.validate(arguments)
}

// compactObject refuses duplicate names, invalid UTF-8 and lone surrogates, on
// which the schema, the templates and the service could each read something else.
func compactObject(text string) ([]byte, error) {
	compact, err := jsontext.AppendFormat(make([]byte, 0, len(text)), text)
	if err != nil {
		return nil, errors.New(strings.TrimPrefix(err.Error(), "jsontext: "))
	}
	if compact[0] != '{' {
		return nil, errors.New(`it does not start with "{"`)
	}
	return compact, nil
}

func (c *Call) bindNames(values *template.Values) (err error) {
	if c.Tool.Searches != nil {
		return c.bindSearch()
	}
	if c.Tool.Records != nil {
		var key string
		if key, c.Op, err = c.Tool.op.bind(values); err != nil {
			return err
		}
		c.Op.Value = c.Tool.Records.value(c.Op.Value)
		c.Resources = []string{c.Tool.Records.Name + "/" + key}
		return errors.Join(checkName("resource", c.Resources[0]), c.Tool.Records.Table.check(key, c.Op.Value))
	}
	for _, text := range c.Tool.resources {
		resource, err := text.Path(values, nil)
		if err = errors.Join(err, checkName("resource", resource)); err != nil {
			return err
		}
		if !slices.Contains(c.Resources, resource) {
			c.Resources = append(c.Resources, resource)
		}
	}
	if c.Tool.order != nil {
		c.OrderingKey, err = c.Tool.order.Line(values)
	}
	return errors.Join(err, checkName("ordering key", c.OrderingKey))
}

func checkName(what, name string) error {
	switch {
	case len(name) > maxResource:
		return fmt.Errorf("the %s %.40q... is longer than %d bytes", what, name, maxResource)
	case strings.Contains(name, placeholder.Marker):
		return fmt.Errorf("the %s %q depends on a placeholder, but must be known at the call", what, name)
	}
	return nil
}

// check finds arguments that would not fit the request now, while the workflow
// can still be told, and not after its commit.
func (r *Request) check(values *template.Values) error {
	switch {
	case r == nil, r.Upstream != nil, r.Hosted:
		return nil
	case r.Statement != nil:
		_, err := r.Statement.Bind(values)
		return err
	case r.Mail != nil:
		return r.Mail.check(*values, r.hasHold && values.Hold == nil)
	}
	if err := r.Path.CheckPath(values); err != nil {
		return err
	}
	for _, header := range r.Headers {
		if _, err := header.Header(values); err != nil && !errors.Is(err, template.ErrMissing) {
			return err
		}
	}
	return nil
}

// Entry returns the account and the signed amount of a call that was bound earlier, without its fee.
func (t *Tool) Entry(arguments []byte) (key string, amount int64, err error) {
	key, err = t.op.key.Path(&template.Values{Arguments: arguments}, nil)
	if err != nil {
		return "", 0, err
	}
	amount, err = t.op.bindAmount(arguments)
	return key, amount, err
}
