package history

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/catalog/unset"
	"sluice/internal/transport/wire"
)

const (
	maxValueBytes  = 16 << 10
	maxDetailBytes = 512 << 10 // of all its values together
	tooLarge       = "(too large)"
	redacted       = "(redacted)"
	// A shorter secret is not looked for in other text, where it would match by chance.
	leastSecretBytes = 4
	// withheld replaces a whole text that may quote secrets which are not known here.
	withheld      = "(withheld)"
	withheldValue = `"` + withheld + `"`
	// A message that is this long may have been cut before it came here. The list of decisions cuts shortest, at 200 bytes.
	leastCutBytes = 200 - (utf8.UTFMax - 1)

	// These bound the work of redacting one detail. One that is beyond any of them is withheld whole.
	maxSecrets, maxSecretBytes = 4096, 1 << 20
	maxLeftOutBytes            = 4 << 20
	// maxCompared bounds the bytes that are compared with secrets. One goroutine redacts the details of all workflows.
	maxCompared = 256 << 20
	// maxEmbedding is how deep JSON may lie within strings of JSON. Encoding it again doubles its escapes at each level.
	maxEmbedding = 4
)

// fields points at everything in some messages that an agent or a service wrote.
type fields struct {
	values []*string // JSON, or empty
	texts  []*string
	leftOut
}

// leftOut is the values that are not stored, though the others may quote their secrets.
type leftOut struct {
	unstored []string
	unknown  bool // some have not even been kept here
}

func (l *leftOut) size() (bytes int) {
	for _, value := range l.unstored {
		bytes += len(value) + 16 // for its header
	}
	return bytes
}

func fieldsOfDetail(d *wire.Detail) *fields {
	f := &fields{}
	if d.Run != nil {
		f.addRun(d.Run)
	}
	if d.Delivery != nil {
		f.addDelivery(d.Delivery)
	}
	return f
}

func (f *fields) addRun(run *api.HistoryRun) {
	f.values = append(f.values, &run.InputJson)
	f.addOutcome(run.Outcome)
	for _, c := range slices.Concat(run.Changes, run.Calls) {
		f.values, f.texts = append(f.values, &c.ArgumentsJson, &c.ValueJson), append(f.texts, &c.Tool)
		f.addError(c.Error)
	}
	for _, s := range run.Steps {
		f.values, f.texts = append(f.values, &s.InputJson, &s.ResultJson), append(f.texts, &s.Name)
	}
}

func (f *fields) addDelivery(d *api.HistoryDelivery) {
	f.values, f.texts = append(f.values, &d.ArgumentsJson, &d.ValueJson), append(f.texts, &d.Reason, &d.LastError)
}

func (f *fields) addOutcome(o *api.Outcome) {
	if o != nil {
		f.values = append(f.values, &o.ResultJson)
		f.addError(o.Error)
	}
}

func (f *fields) addError(err *api.Error) {
	if err != nil {
		f.texts = append(f.texts, &err.Message)
	}
}

// shorten leaves a large field out whole, since a part of it could not be redacted. It reports whether it left one out.
func (f *fields) shorten() (shortened bool) {
	room := maxDetailBytes
	fit := func(list []*string, substitute string) {
		for _, field := range list {
			if len(*field) > min(room, maxValueBytes) {
				f.unstored = append(f.unstored, *field)
				*field, shortened = substitute, true
			} else {
				room -= len(*field)
			}
		}
	}
	fit(f.texts, tooLarge)
	fit(f.values, `"`+tooLarge+`"`)
	return shortened
}

// makeValid sees to it that the fields can be shown, whatever a worker or a service has sent.
func (f *fields) makeValid() {
	for _, value := range f.values {
		if *value != "" && !(utf8.ValidString(*value) && json.Valid([]byte(*value))) {
			*value = `"(not JSON)"`
		}
	}
	for _, text := range f.texts {
		*text = strings.ToValidUTF8(*text, "?")
	}
}

// redact hides the members that the settings name. What such a member held is then also hidden wherever
// else these fields quote it, as an error's message may, and so is all text that the settings describe.
func (f *fields) redact(settings catalog.History) {
	if settings.Redact == nil && settings.RedactText == nil {
		return
	}
	r := &redactor{History: settings, noted: map[string]bool{}}
	values := make([]any, len(f.values))
	for i, value := range f.values {
		values[i] = r.hideMembers(decode(*value), 0)
	}
	for _, value := range f.unstored {
		r.hideMembers(decode(value), 0)
	}
	if f.unknown || r.overwhelmed {
		f.withhold()
		return
	}
	for i, value := range f.values {
		if *value != "" {
			*value = encode(mapLeaves(values[i], r.hideInLeaf, r.hideText))
		}
	}
	for _, text := range f.texts {
		mayBeCut := len(*text) >= leastCutBytes
		if *text = r.hideText(*text); mayBeCut {
			*text = r.hideCutEnd(*text)
		}
	}
	if r.compared > maxCompared {
		f.withhold()
	}
}

// withhold is for fields that may quote secrets which are not known.
func (f *fields) withhold() {
	for _, value := range f.values {
		if *value != "" {
			*value = withheldValue
		}
	}
	for _, text := range f.texts {
		if *text != "" {
			*text = withheld
		}
	}
}

type redactor struct {
	catalog.History
	secrets     []string
	noted       map[string]bool
	secretBytes int
	compared    int  // beyond maxCompared, some secrets may not have been hidden
	overwhelmed bool // some secrets may not have been noted
}

// hideMembers is told within how many strings the value lies.
func (r *redactor) hideMembers(value any, embedding int) any {
	switch value := value.(type) {
	case map[string]any:
		for name, member := range value {
			if r.Redact != nil && r.Redact.MatchString(name) {
				mapLeaves(member, r.noteSecret, func(name string) string { return name })
				value[name] = redacted
			} else if r.Redact != nil && name == unset.Member {
				r.hideMembers(member, embedding) // one that is the function's own may have secrets
				value[name] = redacted           // the list's paths may have the keys of a mapping that is redacted
			} else {
				value[name] = r.hideMembers(member, embedding)
			}
		}
	case []any:
		for i, element := range value {
			value[i] = r.hideMembers(element, embedding)
		}
	case string: // a model gives a call's arguments as JSON within a string
		if inner := strings.TrimSpace(value); inner != "" && strings.ContainsRune("{[", rune(inner[0])) && json.Valid([]byte(inner)) {
			if embedding == maxEmbedding {
				r.overwhelmed = true
				return withheld
			}
			return encode(r.hideMembers(decode(inner), embedding+1))
		}
	}
	return value
}

func (r *redactor) noteSecret(leaf any) any {
	switch text := textOf(leaf); {
	case len(text) < leastSecretBytes || text == redacted || r.noted[text]:
	case len(r.secrets) == maxSecrets || r.secretBytes+len(text) > maxSecretBytes:
		r.overwhelmed = true
	default:
		r.secrets, r.noted[text] = append(r.secrets, text), true
		r.secretBytes += len(text)
	}
	return leaf
}

func (r *redactor) hideInLeaf(leaf any) any {
	text := textOf(leaf)
	if hidden := r.hideText(text); hidden != text {
		return hidden
	}
	return leaf
}

// hideText finds everything in the text as it was given. If each secret were looked for in what the
// last one had left, then a few hundred that match within "(redacted)" would multiply the text without end.
func (r *redactor) hideText(text string) string {
	var ends []int // of the longest match that starts at each byte
	found := func(start, end int) {
		if ends == nil {
			ends = make([]int, len(text)+1)
		}
		ends[start] = max(ends[start], end)
	}
	if r.RedactText != nil {
		for _, match := range r.RedactText.FindAllStringIndex(text, -1) {
			found(match[0], match[1])
		}
	}
	for _, secret := range r.secrets {
		if !r.mayCompare(len(text)) {
			break
		}
		for from := 0; len(text)-from >= len(secret) && r.mayCompare(len(secret)); {
			i := strings.Index(text[from:], secret)
			if i < 0 {
				break
			}
			found(from+i, from+i+len(secret))
			from += i + 1
		}
	}
	if ends == nil {
		return text
	}
	var hidden strings.Builder
	for i, hiddenUntil := 0, 0; i < len(text); i++ {
		switch {
		case i < hiddenUntil: // matches that overlap are hidden as one
		case ends[i] > i:
			hidden.WriteString(redacted)
		default:
			hidden.WriteByte(text[i])
		}
		hiddenUntil = max(hiddenUntil, ends[i])
	}
	return hidden.String()
}

func (r *redactor) mayCompare(bytes int) bool {
	const least = 8 // for the step itself
	r.compared = min(r.compared+least+bytes, maxCompared+1)
	return r.compared <= maxCompared
}

// hideCutEnd hides an end of a text that may be the start of something secret, such as 15 digits of a card's 16.
func (r *redactor) hideCutEnd(text string) string {
	start := len(text)
	if r.RedactCutText != nil {
		if found := r.RedactCutText.FindStringIndex(text); found != nil {
			start = found[0]
		}
	}
	for _, secret := range r.secrets {
		for i := max(len(text)-len(secret), 0); i < start && i+leastSecretBytes <= len(text) && r.mayCompare(len(text)-i); i++ {
			if strings.HasPrefix(secret, text[i:]) {
				start = i
			}
		}
	}
	if start == len(text) {
		return text
	}
	return text[:start] + redacted
}

// textOf spells a string or a number, and nothing else.
func textOf(leaf any) string {
	if number, ok := leaf.(json.Number); ok {
		return string(number)
	}
	text, _ := leaf.(string)
	return text
}

// mapLeaves returns a copy of a value, with each leaf and each member's name replaced.
func mapLeaves(value any, leaf func(any) any, name func(string) string) any {
	switch value := value.(type) {
	case map[string]any:
		mapped := make(map[string]any, len(value))
		for key, member := range value {
			mapped[name(key)] = mapLeaves(member, leaf, name)
		}
		return mapped
	case []any:
		mapped := make([]any, len(value))
		for i, element := range value {
			mapped[i] = mapLeaves(element, leaf, name)
		}
		return mapped
	}
	return leaf(value)
}

// decode returns nil for anything but JSON.
func decode(text string) (value any) {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	_ = decoder.Decode(&value)
	return value
}

func encode(value any) string {
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(value) // it was decoded from JSON
	return strings.TrimSuffix(text.String(), "\n")
}

// Redact applies the present settings to a whole history. Its details were redacted before they were
// stored, but its outcome and its parked effects come from the log, and the settings may have become stricter.
func (k *Keeper) Redact(h *api.History) {
	f, settings := &fields{}, k.config.Catalog().History
	if settings.Redact != nil && h.Outcome != nil {
		h.Outcome = asRecorded(h.Outcome, h.Runs)
	}
	f.addOutcome(h.Outcome)
	f.texts = append(f.texts, errorsIn(h.Late)...)
	for _, p := range h.Parked {
		f.values, f.texts = append(f.values, &p.ArgumentsJson, &p.CallResultJson), append(f.texts, &p.Reason)
	}
	for _, run := range h.Runs {
		f.addRun(run)
	}
	calls := callsOf(h.Runs)
	for _, d := range h.Deliveries {
		if strings.HasPrefix(d.ArgumentsJson, digestPrefix) {
			d.ArgumentsJson = cmp.Or(calls[d.ArgumentsJson], withheldValue)
		}
		f.addDelivery(d)
	}
	f.redact(settings)
	if settings.Redact == nil {
		return
	}
	calls = callsOf(h.Runs)
	show := func(arguments *string) {
		if *arguments != "" {
			*arguments = cmp.Or(calls[digestOf(*arguments)], withheldValue)
		}
	}
	for _, d := range h.Deliveries { // which may have been stored before `redact` was set
		show(&d.ArgumentsJson)
		withholdAnswer(d)
	}
	for _, p := range h.Parked {
		show(&p.ArgumentsJson)
		p.CallResultJson = ""
		(&fields{texts: []*string{&p.Reason}}).withhold()
	}
	(&fields{texts: errorsIn(h.Late)}).withhold()
}

func errorsIn(late *api.ListOwedResponse) (texts []*string) {
	for _, e := range late.GetOwed() {
		texts = append(texts, &e.LastError)
	}
	for _, s := range late.GetServices() {
		texts = append(texts, &s.LastError)
	}
	return texts
}

// An effect may quote a secret of its run, which the gateway that delivers it does not know:
//
//	a run stores {"password": "hunter22"}, and mails "your password is hunter22"
//
// So while `redact` is set, an effect's arguments are shown only if a recorded run shows just the same, and
// what its service said is withheld. A delivery is stored with a digest of its redacted arguments in their place.

const digestPrefix = `"` + withheld + ` sha256:`

func digestOf(arguments string) string {
	return fmt.Sprintf(`%s%x"`, digestPrefix, sha256.Sum256([]byte(arguments)))
}

// callsOf returns the arguments of the runs' calls, by their digests.
func callsOf(runs []*api.HistoryRun) map[string]string {
	calls := map[string]string{}
	for _, run := range runs {
		for _, c := range run.Calls {
			calls[digestOf(c.ArgumentsJson)] = c.ArgumentsJson
		}
	}
	return calls
}

func withholdAnswer(d *api.HistoryDelivery) {
	(&fields{values: []*string{&d.ValueJson}, texts: []*string{&d.Reason, &d.LastError}}).withhold()
}

// asRecorded returns an outcome with the result and the message that were recorded with its run, and withholds them if none was.
// They may quote a member that `redact` names, and only the gateway that recorded the run knew what that held.
func asRecorded(logged *api.Outcome, runs []*api.HistoryRun) *api.Outcome {
	o, result, message := wire.Copy(logged), withheldValue, withheld
	for _, run := range runs {
		if r := run.Outcome; r != nil && r.State == o.State && r.Attempt == o.Attempt && r.Epoch == o.Epoch {
			result, message = cmp.Or(r.ResultJson, result), cmp.Or(r.Error.GetMessage(), message)
		}
	}
	if o.ResultJson != "" && strings.TrimSpace(o.ResultJson) != "null" {
		o.ResultJson = result
	}
	if o.Error != nil {
		o.Error = wire.Copy(o.Error)
		o.Error.Message = message
	}
	return o
}
