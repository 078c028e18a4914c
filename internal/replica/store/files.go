package store

import (
	"errors"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// leastOpenTables is how many tables Pebble keeps open, however few it is told to.
	leastOpenTables = 64
	// maxCloseWait is how long a table waits for another to be closed. Those may all be in use, and so may wait for this one.
	maxCloseWait = 250 * time.Millisecond
	maxFilesWait = 10 * time.Second
)

// boundedFS has a table wait to be opened while too many are. Pebble leaves the tables that it evicts to goroutines
// that close them, up to a hundred for each. On a busy machine a scan would otherwise use up the process's files.
type boundedFS struct {
	vfs.FS
	open chan struct{}
}

// boundOpenTables allows a quarter more tables than Pebble keeps open.
func boundOpenTables(fs vfs.FS, kept int) vfs.FS {
	return boundedFS{fs, make(chan struct{}, kept+kept/4)}
}

func (fs boundedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if !strings.HasSuffix(name, ".sst") || !fs.admit() {
		return fs.openPatiently(name, options)
	}
	file, err := fs.openPatiently(name, options)
	if err != nil {
		<-fs.open
		return nil, err
	}
	return countedFile{file, sync.OnceFunc(func() { <-fs.open })}, nil
}

// openPatiently outlasts a moment at which the process has no file to spare, since an error here ends the replica.
func (fs boundedFS) openPatiently(name string, options []vfs.OpenOption) (vfs.File, error) {
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		if file, err := fs.FS.Open(name, options...); !errors.Is(err, syscall.EMFILE) || time.Since(began) > maxFilesWait {
			return file, err
		}
	}
}

func (fs boundedFS) admit() bool {
	select {
	case fs.open <- struct{}{}:
		return true
	case <-time.After(maxCloseWait):
		return false
	}
}

type countedFile struct {
	vfs.File
	uncount func()
}

func (f countedFile) Close() error {
	defer f.uncount()
	return f.File.Close()
}
