package catalog

import (
	"fmt"
	"strings"

	"github.com/tidwall/gjson"

	"sluice/internal/catalog/placeholder"
	"sluice/internal/catalog/template"
)

// CheckResults returns an error if the tool's request, or its undo, takes a value from
// {@hold} or {@result} that is not there. A template leaves a missing argument out, since the
// caller chose to give none. A missing result is different: "DELETE /orders?id={@result.id}"
// would go out as "DELETE /orders".
func (t *Tool) CheckResults(undo bool, hold, result []byte) error {
	request, name, source := t.Request, "@hold", hold
	switch {
	case undo:
		request, name, source = t.Undo, "@result", result
	case t.Hold == nil:
		return nil // one template may serve with a hold and without
	}
	for _, hole := range request.holes {
		if hole.Name != name {
			continue
		}
		switch value := hole.Within(source); {
		case value.Type == gjson.Null, value.Raw == `""`:
			return fmt.Errorf("tool %s needs %s, which its service's answer did not have, or which was lost", t.Name, hole)
		case strings.Contains(value.Raw, placeholder.Secret):
			return fmt.Errorf("tool %s needs %s, which held a credential. If that is no secret, name its variable under public",
				t.Name, hole)
		}
	}
	if err := request.checkLists(&template.Values{Hold: hold, Result: result}); err != nil {
		return fmt.Errorf("tool %s: %w", t.Name, err)
	}
	return nil
}

// CheckHold returns an error if the call's request cannot be made with this result of its hold,
// as when the hold's id has a slash and must fill one segment of a path.
func (c *Call) CheckHold(hold []byte) error {
	if err := c.Tool.CheckResults(false, hold, nil); err != nil {
		return err
	}
	request := c.Tool.Request
	values := &template.Values{Arguments: c.Arguments, Hold: hold, Key: "key"} // the real key fits wherever this does
	err := request.check(values)
	switch {
	case err != nil, request.Upstream != nil, request.Hosted, request.Statement != nil:
	case request.Mail != nil:
		_, err = request.Mail.Render(values)
	default:
		_, err = request.Path.Path(values, nil)
	}
	if err != nil {
		return fmt.Errorf("tool %s cannot use its hold's result: %w", c.Tool.Name, err)
	}
	return nil
}

// NeededOf returns the paths that a tool's undo, and the tools whose hold it is, take from its result. The whole result is "".
func (c *Catalog) NeededOf(tool *Tool) (paths []string) {
	add := func(request *Request, name string) {
		for _, hole := range request.holes {
			if hole.Name == name {
				paths = append(paths, strings.Join(hole.Parts()[1:], "."))
			}
		}
	}
	if tool.Undo != nil {
		add(tool.Undo, "@result")
	}
	for _, other := range c.Tools {
		if other.Hold != nil && other.Hold.Name == tool.Name {
			add(other.Request, "@hold")
		}
	}
	return paths
}
