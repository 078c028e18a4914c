package losses

import (
	"crypto/rand"
	"testing"

	"sluice/internal/txn/table"
)

func TestHowMuchTheNamesTake(t *testing.T) {
	_, tail := open(table.Memory{})
	const commits = 20_000
	for number := range uint64(commits) {
		c := intent(number+1, 250)
		c.Workflow = "order/" + rand.Text()
		tail.Append(c)
	}
	whole := tail.bytes
	tail.log.ClockUs += TailUs + 1
	tail.Trim()
	t.Logf("%d bytes for each commit, of which %d stay", whole/commits, tail.bytes/commits)
}
