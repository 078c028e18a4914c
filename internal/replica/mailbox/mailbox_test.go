package mailbox

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sluice/internal/transport/wire"
)

func TestAReaderGetsItsTicketsValuesOrNoneInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var box Box
		send := func(letter *wire.Letter) chan string {
			answered := make(chan string, 2)
			box.Serve(&wire.Query{Body: &wire.Query_Letter{Letter: letter}}, func(r *wire.Reply) {
				answered <- string(append(r.Bases, nil)[0].GetValue())
			}, func(d time.Duration, f func()) { time.AfterFunc(d, f) })
			return answered
		}
		post := func(ticket uint64, value string) {
			<-send(&wire.Letter{Ticket: ticket, Values: []*wire.Base{{Value: []byte(value)}}})
		}
		read := func(ticket uint64) chan string { return send(&wire.Letter{Ticket: ticket, WithinUs: 50_000}) }

		post(1, "early")
		readers := map[string]chan string{"early": read(1), "late": read(2), "": read(3)}
		post(2, "late")
		post(4, strings.Repeat("x", maxLetterBytes))
		if value := <-read(4); value != "" {
			t.Errorf("a letter of %d bytes is kept", len(value))
		}
		time.Sleep(60 * time.Millisecond)
		post(3, "too late")
		time.Sleep(keepFor)
		synctest.Wait()
		for want, answers := range readers {
			if len(answers) != 1 || <-answers != want {
				t.Errorf("the reader of %q is not told that, once", want)
			}
		}
		if len(box.slots) > 0 {
			t.Errorf("%d letters are kept for ever", len(box.slots))
		}
	})
}
