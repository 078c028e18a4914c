package run_test

import (
	"strings"
	"testing"
	"time"
)

// onBlindRig has a store that never refuses, and whose first load of item/1 takes until release is called.
func onBlindRig(t *testing.T, story func(r *rig, release func())) {
	config := strings.NewReplacer(
		"[records]", "never_refuses = true\n[records]",
		`op = "put", value = "n"`, `op = "put", value = "n", schema.properties = { key = {}, n.type = "integer" }`,
	).Replace(companyConfig) + `add = { records = "item", key = "{key}", op = "add", amount = "n", always_integer = true }
take = { records = "item", key = "{key}", op = "add", amount = "n", negate = true, min = 0 }`
	onRigWith(t, config, func(r *rig) {
		slow := make(chan struct{})
		r.items["1"], r.slow["load 1"] = []byte("10"), slow
		story(r, func() {
			close(slow)
			r.pass(time.Second)
		})
	})
}

func (r *rig) commitAdd(workflow string, n int) {
	r.Helper()
	a := r.begin(workflow)
	r.want("the add", a.call("add", 1, n), "null")
	r.want("the commit", a.commit(), "COMMITTED")
}

func TestBlindWritesWaitForNoService(t *testing.T) {
	onBlindRig(t, func(r *rig, release func()) {
		r.commitAdd("a", 5)
		b := r.begin("b")
		b.call("put", 1, 100)
		b.resume() // it has no receipt, and needs none
		b.call("add", 1, 1)
		r.want("the commit", b.commit(), "COMMITTED")
		r.want("the record before its load", string(r.items["1"]), 10)
		release()
		r.want("the record", string(r.items["1"]), 101)
		r.want("its version", r.versions["1"], 3)
	})
}

func TestAReaderSeesDeferredWritesWithoutARepair(t *testing.T) {
	onBlindRig(t, func(r *rig, release func()) {
		r.commitAdd("a", 5)
		b := r.begin("b")
		b.call("add", 1, 1)
		r.want("the read", b.call("get", 1, 0), 16)
		r.want("the commit", b.commit(), "COMMITTED")
		release()
		r.want("the record", string(r.items["1"]), 16)
	})
}

func TestARefusalAllowsForDeferredWrites(t *testing.T) {
	onBlindRig(t, func(r *rig, release func()) {
		r.slow["load 1"], r.slow["later"] = nil, r.slow["load 1"]
		b := r.begin("b")
		r.want("the read", b.call("take", 1, 1), "null")
		r.slow["load 1"] = r.slow["later"]
		r.commitAdd("a", 5)
		r.want("taking more than the service has", b.call("take", 1, 14), "null")
		r.want("the commit", b.commit(), "COMMITTED")
		release()
		r.want("the record", string(r.items["1"]), 0)
	})
}

func TestABlindRunLoadsARecordOnWhichTooMuchIsDeferred(t *testing.T) {
	onBlindRig(t, func(r *rig, release func()) {
		a := r.begin("a")
		for range 256 {
			a.call("add", 1, 1)
		}
		r.want("the commit", a.commit(), "COMMITTED")
		r.commitAdd("b", 1)
		release()
		r.want("the record", string(r.items["1"]), 267)
	})
}

func TestABlindAddFailsOnceItsRunHasLoadedAnUnfitValue(t *testing.T) {
	onBlindRig(t, func(r *rig, release func()) {
		release()
		r.items["1"] = []byte(`"many"`)
		a := r.begin("a")
		r.want("the add", a.call("add", 1, 1), "null")
		r.want("the read", a.call("get", 1, 0), `"many"`)
		r.want("the commit", a.commit(), "REPAIR")
		r.want("the add in the repair", a.call("add", 1, 1), "FAILED INVALID")
	})
}

// The store takes every write, but nobody has said what its records held before. The add must fail at the call, and not after the commit.
func TestAnAddReadsItsRecordUnlessThatIsDeclaredToBeAnInteger(t *testing.T) {
	config := strings.NewReplacer(
		"[records]", "never_refuses = true\n[records]",
		`op = "put", value = "n"`, `op = "put", value = "n", schema.properties = { key = {}, n.type = "integer" }`,
	).Replace(companyConfig) + `add = { records = "item", key = "{key}", op = "add", amount = "n" }`
	onRigWith(t, config, func(r *rig) {
		r.items["1"] = []byte(`"many"`)
		a := r.begin("a")
		r.want("the add", a.call("add", 1, 5), "FAILED INVALID")
		a.commit()
		r.pass(time.Second)
		r.want("parked", len(r.parked()), 0)
	})
}
