package attempts

import (
	"testing"

	"sluice/internal/transport/wire"
)

// A replica's first entry may have no command, and end an intent behind which a seal was deferred.
func TestASealIsKeptBeforeAnyCommandHasBeenLent(t *testing.T) {
	w := &wire.Wait{Command: &wire.Command{Body: &wire.Command_Seal{Seal: &wire.Seal{Number: 7}}}}
	kept, size := new(Table).Copy(new(Attempt), w)
	if kept.Command == w.Command || kept.Command.GetSeal().Number != 7 || size != w.Command.SizeVT() {
		t.Errorf("%v is kept as %v, of %d bytes", w, kept, size)
	}
}
