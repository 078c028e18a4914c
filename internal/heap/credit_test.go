package heap

import (
	"runtime"
	"runtime/metrics"
	"testing"
)

// The credit leans on how Go counts its work, so a new Go must be asked again.
func TestCreditCountsAsMarking(t *testing.T) {
	allocateCredit()
	runtime.GC()
	marked := []metrics.Sample{{Name: "/gc/scan/heap:bytes"}}
	if metrics.Read(marked); marked[0].Value.Uint64() < ballastBytes {
		t.Errorf("a collection counted %d bytes", marked[0].Value.Uint64())
	}
}
