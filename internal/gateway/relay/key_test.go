package relay

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

func withKeyFormat(t *testing.T, setting string) *catalog.Catalog {
	return parse(t, strings.Replace(fmt.Sprintf(configuration, catalog.DedupeKey, false), "timeout =", setting+"\ntimeout =", 1))
}

func effectWith(form wire.KeyForm, id uint64, generation uint32) *wire.Effect {
	payload, _ := (&wire.Payload{Tool: "act", KeyForm: form}).MarshalVT()
	return &wire.Effect{Id: id, Generation: generation, Service: "s", Payload: payload}
}

func TestKeysHaveAFixedLengthAndDiffer(t *testing.T) {
	tools := withKeyFormat(t, "")
	for form, pattern := range map[wire.KeyForm]*regexp.Regexp{
		wire.KeyForm_UUID:  regexp.MustCompile(`^[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$`),
		wire.KeyForm_SHORT: regexp.MustCompile(`^[0-9a-z]{25}$`),
	} {
		seen := map[string]bool{}
		for id := range uint64(1000) {
			key := SentKey("c", tools, effectWith(form, id*id*id*id, 0))
			if !pattern.MatchString(key) || seen[key] {
				t.Fatalf("effect %d has the key %s", id, key)
			}
			seen[key] = true
		}
	}
}

// A release that spells one of these otherwise would repeat the effects that are owed at its upgrade.
func TestAnOwedEffectKeepsItsKeyAndARetryTakesThePresentFormat(t *testing.T) {
	for _, c := range []struct {
		setting    string
		logged     wire.KeyForm
		generation uint32
		want       string
	}{
		{"", wire.KeyForm_NAME, 0, "c-7-0"},
		{"", wire.KeyForm_NAME, 1, "c-7-1"},
		{"key_format = 'short'", wire.KeyForm_NAME, 0, "c-7-0"},
		{"key_format = 'short'", wire.KeyForm_UUID, 0, "cf3b7457-5ea2-4259-acc1-d517054fcc29"},
		{"key_format = 'short'", wire.KeyForm_UUID, 1, "adoowuzn2ifc96urh16t5362z"},
	} {
		if got := SentKey("c", withKeyFormat(t, c.setting), effectWith(c.logged, 7, c.generation)); got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
	if withKeyFormat(t, "").Tools["act"].Terms == withKeyFormat(t, "key_format = 'quoted'").Tools["act"].Terms {
		t.Error("the format could change under an effect that is owed")
	}
}

type savedFailure struct{ *world }

func (s savedFailure) Send(_ context.Context, _ time.Time, call *driver.Call) driver.Answer {
	s.calls = append(s.calls, call)
	return driver.Answer{Saved: true, Reason: "answered 500"}
}

func TestAnAnswerThatItsServiceHasSavedIsNotAskedForAgain(t *testing.T) {
	w := newWorld(t, catalog.DedupeKey, true)
	r := New(Config{Catalog: w.catalog, Drivers: map[string]driver.Driver{"s": savedFailure{w}}, Log: worldLog{w}, Clock: w})
	result, _, err := r.Call(t.Context(), w.job)
	if err != nil || result.Kind != wire.Result_IN_DOUBT || !strings.Contains(result.Reason, "answered 500") || len(w.calls) != 1 {
		t.Errorf("after %d requests: %v, %v", len(w.calls), result, err)
	}
}

func TestAnEffectThatStandsInForAnotherHasItsOldKeyUntilAnOperatorRetriesIt(t *testing.T) {
	old := &wire.Effect{Id: 7, Generation: 1, Leadership: 3}
	e := &wire.Effect{Id: 9, Leadership: 4, KeyId: old.Id, KeyGeneration: old.Generation, KeyLeadership: old.Leadership}
	if Key("c", e) != Key("c", old) {
		t.Errorf("its key is %s, and was %s", Key("c", e), Key("c", old))
	}
	if e.Generation++; Key("c", e) != "c-4-9-1" {
		t.Errorf("the key of its retry is %s", Key("c", e))
	}
}
