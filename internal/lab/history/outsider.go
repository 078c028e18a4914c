package history

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

const outsidersDir, outsidersLog = "outsiders", "changes"

// ChangeID names one change by an outsider: a program that does not go through the runtime.
type ChangeID struct {
	Outsider uint32 // its index in the workload file
	Index    uint64 // among that outsider's changes
}

// String is the memo by which the service's log knows the change, such as "o2.n41".
func (id ChangeID) String() string { return fmt.Sprintf("o%d.n%d", id.Outsider, id.Index) }

// ParseChangeID reads a [ChangeID.String].
func ParseChangeID(memo string) (id ChangeID, ok bool) {
	var n [2]uint64
	ok = parseFields(memo, "on", n[:])
	return ChangeID{uint32(n[0]), n[1]}, ok
}

// Change is what an outsider sent and was told. Its Step has the value that the change left.
type Change struct {
	ID ChangeID
	Step
	// Unanswered says that the outsider gave up at Step.Answered. The change may have had either outcome.
	Unanswered bool
}

func (ch *Change) code(c *coder) {
	unsigned(c, &ch.ID.Outsider)
	unsigned(c, &ch.ID.Index)
	ch.Step.code(c)
	c.flag(&ch.Unanswered)
}

// OutsiderLog is the file that all the outsiders of a run share. It is safe for concurrent use.
type OutsiderLog struct{ log *log }

// CreateOutsiderLog creates outsiders/changes.log in a run directory.
func CreateOutsiderLog(dir string) (*OutsiderLog, error) {
	l, err := createLog(dir, outsidersDir, outsidersLog)
	if err != nil {
		return nil, err
	}
	return &OutsiderLog{l}, nil
}

// Change writes ch. Records are buffered.
func (o *OutsiderLog) Change(ch Change) error { return o.log.write(tagChange, ch.code, false) }

// Close writes what is buffered and closes the file.
func (o *OutsiderLog) Close() error { return o.log.close() }

// readChanges reads the outsiders' log, if the run had outsiders.
func (h *History) readChanges(dir string) error {
	path := filepath.Join(dir, outsidersDir, outsidersLog+".log")
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return h.indexFile(path, func(c *coder, _ position) { extend(&h.Changes).code(c) })
}
