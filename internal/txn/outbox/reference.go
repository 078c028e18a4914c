package outbox

import (
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"sluice/internal/transport/wire"
)

// maxReferencedBytes bounds the results that one effect carries. Without it, a workflow that
// referenced seventy results of 1 MB would make a job too large for a gateway's connection,
// which would then break each time that the job was sent. It is twice the most that
// runtime.max_arguments can be, so the references of any one call fit.
const maxReferencedBytes = 2 << 20

const (
	// indexFrom is the number of paths from which a result is indexed, and no longer scanned for each of them.
	indexFrom = 16
	// maxLazyDepth bounds how often one byte of a result is scanned. What lies deeper is indexed whole, in one pass.
	maxLazyDepth = 64
)

// Reference gives the first effect of a chain the result of the call that decided its commit.
func (o *Outbox) Reference(call *wire.Held, result []byte, first *wire.Effect) {
	links := &wire.Links{Index: call.Index, Referenced: call.Referenced, ReferencedPaths: call.ReferencedPaths}
	o.passResult(&wire.Effect{Links: links}, &wire.Result{Value: result}, first)
}

// passResult hands the references of a finished effect to the next effect of its chain, with
// the parts of its own result that later calls reference. An undo gets the whole result.
func (o *Outbox) passResult(e *wire.Effect, result *wire.Result, successor *wire.Effect) {
	done := result.Kind == wire.Result_DONE
	successor.References = slices.Clone(e.References)
	successor.Links.Noop = successor.Undo && !done
	o.passHoldEnd(e, result, successor)
	if !done || !e.Links.Referenced && !successor.Undo {
		return
	}
	paths := e.Links.ReferencedPaths
	if len(paths) == 0 {
		paths = []string{""}
	}
	size := 0
	for _, reference := range successor.References {
		size += len(reference.Result)
	}
	whole := &part{text: string(result.Value)}
	for _, path := range paths {
		text := whole.text
		switch {
		case path == "":
		case len(paths) >= indexFrom:
			text = whole.find(path)
		default:
			text = gjson.Get(whole.text, path).Raw
		}
		reference := &wire.Reference{Index: e.Links.Index, Path: path}
		if size+len(text) > maxReferencedBytes {
			reference.TooLarge = true // only an effect that references it is parked
		} else if text != "" {
			reference.Result = []byte(text)
		}
		size += len(reference.Result)
		successor.References = append(successor.References, reference)
	}
}

// part is a JSON value within a result. It is scanned once, when the first path leads into it.
type part struct {
	text     string
	scanned  bool
	members  map[string]*part
	elements []part
}

// find returns the text at a placeholder's path, or "" if there is none.
func (p *part) find(path string) string {
	depth := 0
	for segment := range strings.SplitSeq(path, ".") {
		if depth++; depth > maxLazyDepth && !p.scanned {
			p.scanWhole(p.text)
		}
		p.scan()
		if i, err := strconv.ParseUint(segment, 10, 31); err == nil && int(i) < len(p.elements) {
			p = &p.elements[i]
		} else if p = p.members[segment]; p == nil {
			return ""
		}
	}
	return p.text
}

func (p *part) scan() {
	if p.scanned {
		return
	}
	p.scanned = true
	switch value := gjson.Parse(p.text); {
	case value.IsArray():
		for _, element := range value.ForEach {
			p.elements = append(p.elements, part{text: element.Raw})
		}
	case value.IsObject():
		p.members = map[string]*part{}
		for name, member := range value.ForEach {
			if p.members[name.Str] == nil {
				p.members[name.Str] = &part{text: member.Raw}
			}
		}
	}
}

// scanWhole makes p the value that text starts with, with all that lies within it, and returns the text that follows.
func (p *part) scanWhole(text string) (rest string) {
	const between = " \t\r\n,:"
	text, p.scanned = strings.TrimLeft(text, between), true
	if text == "" || text[0] != '[' && text[0] != '{' {
		p.text = text[:min(max(len(gjson.Parse(text).Raw), 1), len(text))]
		return text[len(p.text):]
	}
	for rest = text[1:]; ; {
		if rest = strings.TrimLeft(rest, between); rest == "" || rest[0] == ']' || rest[0] == '}' {
			rest = rest[min(1, len(rest)):]
			p.text = text[:len(text)-len(rest)]
			return rest
		}
		first := new(part)
		if rest = first.scanWhole(rest); text[0] == '[' {
			p.elements = append(p.elements, *first)
			continue
		}
		name, member := gjson.Parse(first.text).Str, new(part)
		if rest = member.scanWhole(rest); p.members == nil {
			p.members = map[string]*part{}
		}
		if p.members[name] == nil {
			p.members[name] = member
		}
	}
}
