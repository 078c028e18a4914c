package stub

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"sluice/internal/lab/history"
)

// Health is the answer to every control request that succeeds.
type Health struct {
	Service  string `json:"service"`
	Received uint64 `json:"received"` // requests so far
	Pending  int64  `json:"pending"`  // requests that have yet to take effect, late ones included
	Outage   bool   `json:"outage"`
}

func (s *Server) control(method string, target *url.URL, body []byte) Answer {
	switch route := method + " " + target.Path; route {
	case "GET /control/health":
	case "POST /control/outage":
		text := target.Query().Get("for")
		length, err := time.ParseDuration(text)
		if err != nil || length < 0 {
			return failure(http.StatusBadRequest, fmt.Sprintf("for: %q is not a duration such as 45s", text))
		}
		s.outageEnd.Store(int64(history.Now().Add(length)))
	case "POST /control/habits":
		if err := s.habits.set(body); err != nil {
			return failure(http.StatusBadRequest, err.Error())
		}
	case "POST /control/expire-holds":
		c, ok := s.service.(*carrier)
		if !ok {
			return failure(http.StatusNotFound, "only the carrier has holds")
		}
		c.expireHolds()
	case "POST /control/ledger-terms":
		l, ok := s.service.(*ledger)
		if !ok {
			return failure(http.StatusNotFound, "only the ledger has terms")
		}
		terms := new(LedgerTerms)
		if err := json.Unmarshal(body, terms); err != nil {
			return failure(http.StatusBadRequest, err.Error())
		}
		l.terms.Store(terms)
	case "POST /control/finish":
		if err := s.Finish(); err != nil {
			return failure(http.StatusInternalServerError, err.Error())
		}
	default:
		return failure(http.StatusNotFound, "cannot "+route)
	}
	return jsonAnswer(http.StatusOK, Health{s.name, s.received.Load(), s.pending.Load(), s.inOutage()})
}
