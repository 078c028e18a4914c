package threads

import "testing"

func TestTheCoresTimesCanBeRead(t *testing.T) {
	if idle, total := coreSeconds(); idle < 0 || total <= idle {
		t.Errorf("the cores were idle for %v s of %v", idle, total)
	}
}
