package main

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"strconv"
	"strings"
	"sync"
	"unicode"

	"sluice/internal/transport/textfile"
)

// roster is the value of --replicas. One in a file can change while the process runs,
// because no replica can safely restart while another is dead and waits for its new address.
type roster struct {
	file string

	mu        sync.Mutex
	addresses map[uint64]string // replaced, never changed
	complaint string            // the last that was logged
}

func newRoster(flag string) (r *roster, err error) {
	r = new(roster)
	if file, ok := strings.CutPrefix(flag, "@"); ok {
		r.file = file
		r.addresses, err = readReplicas(file)
	} else {
		r.addresses, err = parseReplicas(flag)
	}
	return r, err
}

// locate reads the file each time, since it is asked only when a connection is made.
func (r *roster) locate(id uint64) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.file != "" {
		r.reread()
	}
	return r.addresses[id]
}

func (r *roster) reread() {
	next, err := readReplicas(r.file)
	if err == nil && !maps.EqualFunc(next, r.addresses, func(_, _ string) bool { return true }) {
		err = errors.New("the ids have changed, and only the addresses may")
	}
	if err != nil {
		if err.Error() != r.complaint {
			slog.Warn("keeping the replicas' addresses as they were", "file", r.file, "error", err)
		}
		r.complaint = err.Error()
		return
	}
	if !maps.Equal(next, r.addresses) {
		slog.Info("the replicas' addresses have changed", "replicas", next)
	}
	r.addresses, r.complaint = next, ""
}

func readReplicas(file string) (map[uint64]string, error) {
	text, err := textfile.Read(file)
	if err != nil {
		return nil, err
	}
	return parseReplicas(string(text))
}

func parseReplicas(text string) (map[uint64]string, error) {
	replicas := map[uint64]string{}
	for entry := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' || unicode.IsSpace(r) }) {
		name, address, _ := strings.Cut(entry, "=")
		id, idErr := strconv.ParseUint(name, 10, 64)
		_, _, addressErr := net.SplitHostPort(address)
		if errors.Join(idErr, addressErr) != nil || id == 0 {
			return nil, fmt.Errorf("%s is not ID=HOST:PORT with an id above 0", entry)
		}
		replicas[id] = address
	}
	if len(replicas) == 0 {
		return nil, errors.New("no replica is listed")
	}
	return replicas, nil
}
