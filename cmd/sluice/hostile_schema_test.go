package main

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/lab/knownbug"
)

// doublingSchema is valid, and its normal form has 2^24 copies of its innermost part.
func doublingSchema() string {
	return strings.Repeat(`{"type":["array","object"],"items":`, 24) + `{"const":"` + strings.Repeat("x", 3000) + `"}` + strings.Repeat("}", 24)
}

// The token may offer nothing, so its declaration must be refused at once.
func TestHostileASmallSchemaFromATokenWithNoOffersDoesNotExhaustMemory(t *testing.T) {
	if knownbug.Open(t, "schema-bomb") {
		return
	}
	r := newHostileRig(t)
	r.found()
	schema := doublingSchema()
	tool := &api.ToolDeclaration{Name: "x", Tier: "read", SchemaJson: schema}
	l := r.line(0, r.worker)
	l.send(hostileRegister(&api.Declaration{Kind: &api.Declaration_Tool{Tool: tool}}))
	t.Logf("sent a schema of %d bytes", len(schema))
	r.watchMemory(2048, 2*time.Minute, func() bool { return len(l.responses) > 0 })
	if response := l.next(time.Second); response.GetError() == nil {
		t.Errorf("it is not refused: %v", response)
	}
}

// A token that may offer the function reaches the same code, so checking the token first is not enough.
func TestHostileASmallSchemaFromATokenWithOffersDoesNotExhaustMemory(t *testing.T) {
	if knownbug.Open(t, "schema-bomb") {
		return
	}
	r := newHostileRig(t)
	r.found()
	schema := doublingSchema()
	tool := &api.ToolDeclaration{Name: "job", Tier: "read", SchemaJson: schema}
	l := r.line(0, r.offerer)
	l.send(hostileRegister(&api.Declaration{Kind: &api.Declaration_Tool{Tool: tool}}))
	r.watchMemory(2048, 2*time.Minute, func() bool { return len(l.responses) > 0 })
	if l.next(time.Second) == nil {
		t.Error("it is not answered")
	}
}

// normalSchema follows 1,000 references, and each leads down 9,000 levels again.
func TestHostileADeepSchemaFromATokenWithNoOffersDoesNotCrashTheNodes(t *testing.T) {
	if knownbug.Open(t, "schema-bomb") {
		return
	}
	r := newHostileRig(t)
	r.found()
	var references []string
	for i := range 1000 {
		references = append(references, fmt.Sprintf(`{"$ref":"%d"}`, i)) // each is read as the root
	}
	schema := strings.Repeat(`{"items":`, 9000) + `{"prefixItems":[` + strings.Join(references, ",") + "]}" + strings.Repeat("}", 9000)
	tool := &api.ToolDeclaration{Name: "x", Tier: "read", SchemaJson: schema}
	t.Logf("the schema has %d bytes", len(schema))
	start, lines := time.Now(), []hostileLine{r.line(0, r.worker), r.line(1, r.worker), r.line(2, r.worker)}
	for _, l := range lines {
		l.send(hostileRegister(&api.Declaration{Kind: &api.Declaration_Tool{Tool: tool}}))
	}
	for i, l := range lines {
		if l.next(2*time.Minute).GetError() != nil {
			continue
		}
		select {
		case <-r.nodes[i].Exited():
		case <-time.After(5 * time.Second):
		}
		log := r.read(r.dir, "logs", fmt.Sprintf("node-%d.log", i+1))
		t.Errorf("after %v node %d has not refused it. Is it running? %v. %s", time.Since(start).Round(time.Second), i+1,
			r.nodes[i].Running(), regexp.MustCompile(`fatal error: .*`).FindString(log))
	}
}
