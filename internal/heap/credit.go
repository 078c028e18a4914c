package heap

// stretchBytes is how much of a large object Go marks at a time.
const stretchBytes = 128 << 10

// creditBlock is ballast that counts as marked work, and takes next to none: Go
// counts each stretch up to its last pointer, and looks only at the pointers.
type creditBlock [blockBytes / stretchBytes]struct {
	_ [stretchBytes/8 - 1]uint64
	_ *byte
}

// credit spares a process's requests from marking.
//
// A goroutine that allocates during a collection, however little, must first mark 64 kB,
// unless the background has done that much for it. A gateway has a goroutine for each request,
// and a worker for each workflow, so those did most of the marking, and on few cores
// queued behind each other for it. These blocks pay for some 4,000 goroutines.
// They are global so that they are marked first. See journal/latency.md.
var credit [ballastBytes / blockBytes]*creditBlock

// allocateCredit stands in for ballastBytes of ballast.
func allocateCredit() {
	for i := range credit {
		credit[i] = new(creditBlock)
	}
}
