package mcpserver

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"strings"
)

// A handle names one run of one attempt, as in "order-17#9f3c21aa.1".
//
// A repair drops calls, and so it changes the handle. Otherwise a commit that was
// merely sent twice would commit the part of the workflow that was left.
type handle struct {
	attemptKey
	run int
}

type attemptKey struct {
	id      string
	attempt uint32
}

func (h handle) String() string { return fmt.Sprintf("%s#%x.%d", h.id, h.attempt, h.run) }

func parseHandle(text string) (h handle, ok bool) {
	i := strings.LastIndexByte(text, '#')
	if i < 1 {
		return h, false
	}
	h.id = text[:i]
	_, err := fmt.Sscanf(text[i:], "#%x.%d", &h.attempt, &h.run)
	return h, err == nil && h.String() == text
}

// takeHandle removes the handle from a call's arguments. Under the longer name, it leaves the shorter to a tool whose schema does not list that.
func takeHandle(arguments map[string]json.RawMessage, name string) (text string) {
	var longer string
	_ = json.Unmarshal(arguments[ownPrefix+name], &longer) // which may be another of the tool's own
	if _, ok := parseHandle(longer); ok {
		name = ownPrefix + name
	}
	_ = json.Unmarshal(arguments[name], &text) // ask explains a missing one
	delete(arguments, name)
	return text
}

func newID() string { return "mcp-" + strings.ToLower(rand.Text()[:16]) }
