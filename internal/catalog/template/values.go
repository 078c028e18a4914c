package template

import (
	"strconv"

	"github.com/tidwall/gjson"
)

// Values is what holes are filled from. The byte slices hold valid JSON, or nothing.
type Values struct {
	Arguments []byte // {name}, and {@arguments} for all of them
	Key       string // {@key}: the idempotency key; in an undo its own, and also {@undo_key}
	Hold      []byte // {@hold}: the result of the tool's hold
	Result    []byte // {@result}: the result of the call that is being undone
	Record    string // {@record}: a record's key
	Amount    int64  // {@amount}: an account entry's signed amount
	Version   uint64 // {@version}: the version that a write follows
	Value     []byte // {@value}: what a write stores
	Writes    []byte // {@writes}: a batch of rendered writes; also {@steps}, those of an intent
}

// Get returns what fills a hole.
func (v *Values) Get(hole Hole) gjson.Result {
	value := v.named(hole.Name)
	if hole.path != "" {
		return value.Get(hole.path)
	}
	return value
}

func (v *Values) named(name string) gjson.Result {
	switch name {
	case "@arguments":
		return gjson.ParseBytes(v.Arguments)
	case "@key", "@undo_key":
		return gjson.Result{Type: gjson.String, Str: v.Key}
	case "@hold":
		return gjson.ParseBytes(v.Hold)
	case "@result":
		return gjson.ParseBytes(v.Result)
	case "@record":
		return gjson.Result{Type: gjson.String, Str: v.Record}
	case "@amount":
		return gjson.Result{Type: gjson.Number, Raw: strconv.FormatInt(v.Amount, 10)}
	case "@version":
		return gjson.Result{Type: gjson.Number, Raw: strconv.FormatUint(v.Version, 10)}
	case "@value":
		return gjson.ParseBytes(v.Value)
	case "@writes", "@steps":
		return gjson.ParseBytes(v.Writes)
	}
	return gjson.GetBytes(v.Arguments, name)
}
