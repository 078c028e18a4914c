package catalog

import (
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"sluice/internal/catalog/template"
)

// Queries, forms and headers cannot spell every JSON value. A call with a value that its request
// would lose is refused. Otherwise "DELETE /orders?id={ids}" would go out as "DELETE /orders" for an empty list.

// An argument's form may take leastFormBytes, or formGrowth times its JSON if that is more.
const leastFormBytes, formGrowth = 1 << 20, 8

// FitsForm reports whether a value takes at most limit bytes as a form, without building that. One name of 32 kB
// around a list of 32 kB would take 1.5 GB.
func FitsForm(value gjson.Result, limit int) bool { return fitsForm(value, 0, &limit) }

func fitsForm(value gjson.Result, nameBytes int, room *int) bool {
	if value.Type != gjson.JSON {
		*room -= nameBytes + len(url.QueryEscape(value.String())) + len("=&")
		return *room >= 0
	}
	for part, inner := range value.ForEach {
		if !fitsForm(inner, nameBytes+len(url.QueryEscape(part.String()))+len("%5B%5D"), room) {
			return false
		}
	}
	return true
}

// checkLists returns an error for a value that a query or a form would lose, or that is too large for a form.
// It ignores holes without a value.
func (r *Request) checkLists(values *template.Values) error {
	if r == nil {
		return nil
	}
	for _, parameter := range r.Query {
		for _, hole := range parameter.Value.Holes() {
			if value := values.Get(hole); value.IsArray() && losesElements(value) {
				return fmt.Errorf("%s is an empty list, or has a null, which a query cannot carry", hole)
			}
		}
	}
	if !r.Form || r.Body == nil {
		return nil
	}
	for _, hole := range r.Body.Holes() {
		value := values.Get(hole)
		if limit := max(leastFormBytes, formGrowth*len(value.Raw)); !FitsForm(value, limit) {
			return fmt.Errorf("%s would take over %d bytes as a form, which repeats a name for each value within it; "+
				"use shorter names, or fewer values in one call", hole, limit)
		}
		noArguments := hole.Name == "@arguments" && hole.Whole() && value.Raw == "{}"
		if !noArguments && (isNull(value) || losesElements(value)) {
			return fmt.Errorf("%s has an empty list, an empty object or a null, which a form cannot carry; leave it out", hole)
		}
	}
	return nil
}

// losesElements reports whether a value has, at any depth, an empty list or object, or a null.
func losesElements(value gjson.Result) bool {
	if value.Type != gjson.JSON {
		return false
	}
	var parts []gjson.Result
	for _, part := range value.ForEach {
		parts = append(parts, part)
	}
	return len(parts) == 0 || slices.ContainsFunc(parts, func(part gjson.Result) bool {
		return isNull(part) || losesElements(part)
	})
}

// isNull tells a null, which may mean "clear this field", from a value that was not given.
func isNull(value gjson.Result) bool { return value.Type == gjson.Null && value.Exists() }

// checkArguments returns an error if a query's parameter or a header would be left out although it has a value to carry.
func (r *Request) checkArguments(p Parameter, values *template.Values) error {
	for _, hole := range p.Value.Holes() {
		if !hole.Late() && isNull(values.Get(hole)) {
			return fmt.Errorf("%s is null, which a query or a header cannot carry; leave it out", hole)
		}
	}
	return r.checkComplete(p.Name, p.Value.Holes(), values)
}

// checkComplete returns an error if only some of a parameter's holes have values. What the runtime will supply counts as
// a value. Otherwise the undo "DELETE /orders?filter=id:{@result.id},site:{site}" would go out as "DELETE /orders" without a site.
func (r *Request) checkComplete(name string, holes []template.Hole, values *template.Values) error {
	var given, missing string
	for _, hole := range holes {
		switch {
		case hole.Name == "@hold" && !r.hasHold: // one template may serve with a hold and without
		case hole.Late(), values.Get(hole).Type != gjson.Null:
			given = hole.String()
		default:
			missing = hole.String()
		}
	}
	if given != "" && missing != "" {
		return fmt.Errorf("the parameter %s cannot carry %s without %s", name, given, missing)
	}
	return nil
}

// checkSpelling returns an error if a request would lose an argument, or a text for the lack of one.
// Leaving out the member "Dear {name}, it has shipped" would send a message without its text.
func (r *Request) checkSpelling(values *template.Values) error {
	if r == nil {
		return nil
	}
	if r.Statement != nil {
		return r.checkParams(values)
	}
	body := r.Body
	if r.Upstream != nil {
		body = r.Upstream.Arguments
	}
	if body != nil {
		if err := body.CheckTexts(values); err != nil {
			return err
		}
	}
	for _, parameter := range slices.Concat(r.Query, r.Headers) {
		if err := r.checkArguments(parameter, values); err != nil {
			return err
		}
	}
	return r.checkLists(values)
}

// checkParams returns an error if a statement's parameter would lose a value: "{first} {last}" would be NULL without a last name.
// A text that has none of its values loses nothing, so "%{word}%" can stand for an optional filter. A list or an object is like a body.
func (r *Request) checkParams(values *template.Values) (err error) {
	for i, param := range r.Statement.params.Elements() {
		switch {
		case !param.IsText():
			err = param.CheckTexts(values)
		case len(param.Holes()) > 1:
			err = r.checkComplete(fmt.Sprint("$", i+1), param.Holes(), values)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Header renders a header's value. HTTP drops the spaces around one, so a value that has any is an error.
func (p Parameter) Header(values *template.Values) (string, error) {
	line, err := p.Value.Line(values)
	if strings.Trim(line, " ") != line {
		return "", fmt.Errorf("the header %s cannot carry a space at its start or its end", p.Name)
	}
	return line, err
}
