package client

import (
	"encoding/json"
	"errors"
	"log/slog"
	"math/big"
	"reflect"
	"testing"
	"time"

	"github.com/google/jsonschema-go/jsonschema"
)

type checkedName string

func (n checkedName) MarshalJSON() ([]byte, error) {
	if n == "" {
		return nil, errors.New("it is empty")
	}
	return json.Marshal(string(n))
}

type selfMarshaled struct{ Tags map[string]string }

func (s selfMarshaled) MarshalJSON() ([]byte, error) {
	type plain selfMarshaled
	return json.Marshal(plain(s))
}

// A worker is refused at its start if its schema differs from that of a worker which is still running.
func TestASchemaThatWasRightIsAsRelease030DeclaredIt(t *testing.T) {
	type Address struct{ City, Note string }
	type Audit struct{ By string }
	type input struct {
		Zone string `json:"zone" jsonschema:"where it goes"`
		Address
		*Audit
		Note     int
		Count    *uint8    `json:"count,omitempty"`
		Weight   float32   `json:",omitzero"`
		Stops    []Address `json:"stops"`
		Size     [3]int16
		Rates    map[string]*time.Time
		Later    *[]bool
		Scan     []byte
		MaybeOne *[]byte
		Raw      json.RawMessage
		Any      any
		Wait     time.Duration
		Level    slog.Level
		Share    *big.Rat
		Name     checkedName
		Own      selfMarshaled
		Empty    struct{}
		Skipped  chan int `json:"-"`
	}
	released, err := jsonschema.For[input](&jsonschema.ForOptions{TypeSchemas: map[reflect.Type]*jsonschema.Schema{
		reflect.TypeFor[[]byte]():          {Types: []string{"null", "string"}, ContentEncoding: "base64"},
		reflect.TypeFor[json.RawMessage](): {},
	}})
	if err != nil {
		t.Fatal(err)
	}
	want, _ := json.Marshal(released)
	if got, _, err := schemaOf[input](Tool{}); err != nil || got != string(want) {
		t.Errorf("got the error %v, and\n%s\nin place of\n%s", err, got, want)
	}
}
