package main

import (
	"math/rand/v2"
	"net/http"
	"slices"
)

const burst = 0.5 // the seconds' worth of requests that a limited service takes at once

// throttles answers 429 if the request is beyond its service's limit or quota. Half of those answers have a Retry-After.
func (w *world) throttles(out http.ResponseWriter, service string, body object) bool {
	w.Lock()
	defer w.Unlock()
	verdict := "taken"
	if slices.Contains(w.Exhausted, service) {
		verdict = "quota"
	} else if w.paidUntil[service] > now()+burst {
		verdict = "limit"
	} else if limit := w.Limits[service]; limit > 0 {
		w.paidUntil[service] = max(w.paidUntil[service], now()) + 1/limit
	}
	if slices.Contains(w.Metered, service) {
		w.note("request", object{"service": service, "n": body["n"], "verdict": verdict})
	}
	if verdict == "taken" {
		return false
	}
	if rand.IntN(2) == 0 {
		out.Header().Set("Retry-After", "1")
	}
	out.WriteHeader(http.StatusTooManyRequests)
	return true
}
