package txn

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"sluice/internal/lab/seeds"

	"sluice/internal/transport/wire"
)

// In a move, each $name is one of its choices.
var (
	choices = map[string][]string{
		"$flow":    {"a", "b", "c", "d", "a.2", "b'"},
		"$record":  {"stock/1", "stock/2", "db/1"},
		"$account": {"bank/1", "bank/2"},
		"$doc":     {"doc", "doc/1", "doc/1/x", "doc/2", "db/log"},
		"$any":     {"stock", "stock/1", "bank", "bank/1", "doc", "doc/1", "mail"},
		"$n":       {"1", "2", "7"},
		"$time":    {"100ms", "300ms", "2s", "31s"},
		"$is":      {"plain", "ordered", "chained", "chained,referenced"},
		"$action":  {"RETRY", "DONE", "GIVE_UP", "GIVE_UP_AND_SEND_FOLLOWERS", "GIVE_UP_AND_DROP_FOLLOWERS"},
	}
	moves = []string{
		"$flow: begin everything", "$flow: begin $any", "$flow: has worker=w", "$flow: has timeout=$time",
		"$flow: get $record", "$flow: get $record", "$flow: put $record $n", "$flow: take $record $n", "$flow: add $record $n",
		"$flow: check $record $n", "$flow: delete $record", "$flow: refresh",
		"$flow: add $record $n is=blind", "$flow: add $record $n is=blind", "$flow: put $record $n is=blind", "$flow: confirm stock/1",
		"$flow: queue stock/1", "$flow: queue stock/2 for=$time",
		"$flow: entry $account -$n", "$flow: entry $account $n", "$flow: entry $account -$n again",
		"$flow: balance $account", "$flow: balance $account refused=-$n",
		"$flow: call lock $doc", "$flow: call pin $doc commutes=pin", "$flow: accept-refusal", "$flow: undo $effect",
		"$flow: read-opaque $any", "$flow: hold $doc is=$is", "$flow: hold mail/$n lane=$n is=$is",
		"$flow: seal", "$flow: seal", "$flow: seal", "$flow: seal", "$flow: seal", "$flow: abort", "$flow: keep-alive", "$flow: is-absent", "$flow: duplicate",
		"deliver $job", "deliver $job", "deliver $job", "land $job", "drain", "tick $time", "workflows",
		"add-home", "cut-off-home $home", "reconnect-home $home", "reconnect-home $home", "repeat-chunks $home",
		"grant w", "heartbeat w", "pause-gateway 2", "start-gateway 2", "limit doc concurrency=$n backlog=$n",
	}
	// mishaps make the services' state anybody's guess, so that only the machine's own health is checked.
	mishaps = []string{"refuse $job", "doubt $job", "resolve $effect $action", "stranger-writes stock/1=5", "parked"}
)

// FuzzCommands plays arbitrary scripts. The world checks them: no panic, no
// divergence after a restart, a serial order, and nothing left at the end.
func FuzzCommands(f *testing.F) {
	// The world checks the whole state after each step, so a script's time grows with the square of its length.
	// Go takes an input that needs ten seconds for a hang.
	const scriptBytes = 600
	for seed := range uint64(150) {
		data := make([]byte, scriptBytes)
		_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(data)
		f.Add(data, seed%3 == 0)
	}
	f.Fuzz(func(t *testing.T, data []byte, withMishaps bool) {
		playCommands(t, data[:min(len(data), scriptBytes)], withMishaps)
	})
}

// These are too long for the fuzzer's limit of time.
func TestLongRandomScripts(t *testing.T) {
	t.Parallel()
	seeds.Run(t, 0, 3, func(t *testing.T, seed uint64) {
		var key [32]byte
		binary.LittleEndian.PutUint64(key[:], seed)
		data := make([]byte, 3000)
		_, _ = rand.NewChaCha8(key).Read(data)
		playCommands(t, data, seed%3 == 0)
	})
}

func playCommands(t *testing.T, data []byte, withMishaps bool) {
	s := &scribe{world: newWorld(t), data: data, moves: moves}
	if withMishaps {
		s.moves, s.tainted = append(mishaps, moves...), true
	}
	defer func() {
		if t.Failed() {
			t.Logf("the script, with what it printed:\n%s", &s.out)
		}
	}()
	s.step("given stock/1=9 bank/1=9 bank/2=0")
	s.step("start-gateway 2")
	for len(s.data) > 0 {
		if line, ok := s.line(); ok {
			s.printf("> %s", line)
			s.step(line)
		}
	}
	s.finish()
}

// scribe turns bytes into a script.
type scribe struct {
	*world
	data  []byte
	moves []string
}

func (s *scribe) pick(options []string) string {
	if len(s.data) == 0 || len(options) == 0 {
		return "$none"
	}
	b := s.data[0]
	s.data = s.data[1:]
	return options[int(b)%len(options)]
}

func (s *scribe) line() (line string, ok bool) {
	line = s.pick(s.moves)
	for _, hole := range []string{"$record", "$account", "$action", "$doc", "$any", "$n", "$n", "$time", "$is", "$flow", "$effect", "$job", "$home"} {
		if strings.Contains(line, hole) {
			choice := s.pick(s.options(hole))
			if choice == "$none" {
				return "", false
			}
			line = strings.Replace(line, hole, choice, 1)
		}
	}
	return line, true
}

func (s *scribe) options(hole string) (options []string) {
	switch hole {
	case "$flow":
		for _, name := range choices[hole] {
			options = append(options, s.current(name))
		}
	case "$home":
		for _, h := range s.homes {
			options = append(options, fmt.Sprint(h.number))
		}
	case "$effect", "$job":
		for i, e := range s.effects {
			if hole == "$effect" || e.job != nil {
				options = append(options, fmt.Sprint("e", i+1))
			}
		}
	default:
		return choices[hole]
	}
	return options
}

// current moves a name on to a new workflow once the last one is decided, and has had one late command.
func (s *scribe) current(name string) string {
	for ; ; name = name[:1] + name {
		f := s.flows[name]
		if f == nil || f.waiting > 0 {
			return name
		}
		if s.machine.Query(&wire.Query{Body: &wire.Query_Peek{Peek: f.id}}).Outcome == nil || len(s.data)%8 == 0 {
			return name
		}
	}
}
