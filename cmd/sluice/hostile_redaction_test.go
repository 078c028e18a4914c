package main

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/lab/knownbug"
)

// selfFeedingSecrets returns secrets each of which matches within what the ones before it were replaced with.
func selfFeedingSecrets() (secrets []string) {
	const mark = "(redacted)"
	text := strings.Repeat(mark, 200)
	for length := 9; length >= 4; length-- { // the order in which they are replaced
		for last := ""; ; {
			counts := map[string]int{}
			for i := range len(text) - length {
				counts[text[i:i+length]]++
			}
			most, parts := slices.Max(slices.Collect(maps.Values(counts))), slices.Sorted(maps.Keys(counts))
			i := slices.IndexFunc(parts, func(part string) bool { return part > last && counts[part]*10 >= most })
			if i < 0 {
				break
			}
			last, secrets = parts[i], append(secrets, parts[i])
			if text = strings.ReplaceAll(text, last, mark); len(text) > 40_000 {
				text = text[:20_000]
			}
		}
	}
	return secrets
}

// Only the arguments of one call are hostile, so a model could write them.
func TestHostileArgumentsDoNotMakeRedactionExhaustMemory(t *testing.T) {
	if knownbug.Open(t, "redaction-memory") {
		return
	}
	r := newHostileRig(t)
	r.found()
	r.apply("[history]\ndetails = ['*']\nredact = ['password']\n")
	arguments, _ := json.Marshal(map[string]any{"id": strings.Repeat("(redacted)", 10), "password": selfFeedingSecrets()})
	t.Log(len(arguments), "bytes of arguments")
	c := api.NewSluiceClient(r.rpc(0, r.worker))
	_, err := c.Begin(t.Context(), &api.BeginRequest{Workflow: "w", Attempt: 1})
	r.must(err)
	_, _ = c.Call(t.Context(), &api.CallRequest{Workflow: "w", Attempt: 1, Tool: "send", ArgumentsJson: string(arguments)})
	_, err = c.Abort(t.Context(), &api.AbortRequest{Workflow: "w", Attempt: 1})
	r.must(err)
	r.watchMemory(2048, time.Minute, func() bool {
		shown, _ := sluice(t.Context(), "history", "show", "agents:w", "--gateway", r.gateways[1])
		return strings.Contains(shown, "call 0")
	})
}

// A value of over 16 KiB is dropped before its secrets are noted.
func TestHostileASecretOfALargeInputIsHiddenWhereTheRunQuotesIt(t *testing.T) {
	if knownbug.Open(t, "history-shows-secret") {
		return
	}
	r := newHostileRig(t)
	r.found()
	r.apply("[history]\ndetails = ['*']\nredact = ['password']\n")
	c := api.NewSluiceClient(r.rpc(0, r.worker))
	for id, size := range map[string]int{"small": 10, "large": 20_000} {
		input := `{"password":"hunter22","thread":"` + strings.Repeat("x", size) + `"}`
		_, err := c.Begin(t.Context(), &api.BeginRequest{Workflow: id, Attempt: 1, InputJson: input})
		r.must(err)
		_, err = c.Call(t.Context(), &api.CallRequest{Workflow: id, Attempt: 1, Tool: "send", ArgumentsJson: `{"id":"1","text":"Your password is hunter22"}`})
		r.must(err)
		_, err = c.Abort(t.Context(), &api.AbortRequest{Workflow: id, Attempt: 1})
		r.must(err)
		var shown string
		r.await("the run is recorded", func() bool {
			shown = r.run("history", "show", "agents:"+id, "--gateway", r.gateways[0])
			return strings.Contains(shown, "call 0")
		})
		if strings.Contains(shown, "hunter22") {
			t.Errorf("with the %s input the history shows the password:\n%s", id, shown)
		}
	}
}
