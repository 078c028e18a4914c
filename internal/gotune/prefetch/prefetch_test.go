//go:build unix

package prefetch

import (
	"os"
	"syscall"
	"testing"
	"unsafe"
)

// It fails by a fault.
func TestNothingIsReadBeyondAValuesPage(t *testing.T) {
	page := max(pageBytes, os.Getpagesize())
	memory, err := syscall.Mmap(-1, 0, 3*page, syscall.PROT_READ, syscall.MAP_PRIVATE|syscall.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer syscall.Munmap(memory)
	end := 2*page - int(uintptr(unsafe.Pointer(&memory[0])))%page
	if err := syscall.Mprotect(memory[end:], syscall.PROT_NONE); err != nil {
		t.Fatal(err)
	}
	var q Queue
	Front(&q, &memory[end-1], 1000)
	Of(&q, (*[1000]byte)(nil))
	Slice(&q, memory[end-100:end])
	Spare(&q, memory[:end:end], 100)
	Spare(&q, memory[:end-1:end], 100)
	if len(q.spans) != 3 {
		t.Errorf("%d spans are queued", len(q.spans))
	}
	q.Start()
}
