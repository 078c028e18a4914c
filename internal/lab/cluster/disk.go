package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

func (c *Cluster) diskOf(name string) string { return filepath.Join(c.options.Dir, name) }

// Wipe empties the disk of a replica that is down.
func (c *Cluster) Wipe(replica *Process) error { return os.RemoveAll(c.diskOf(replica.Name)) }

// Backup copies a replica's disk as a crash would have left it, freezing the
// replica meanwhile, and returns the copy's path.
func (c *Cluster) Backup(replica *Process) (string, error) {
	backup, err := os.MkdirTemp(c.options.Dir, replica.Name+"-backup-")
	if err != nil {
		return "", err
	}
	if replica.Running() {
		replica.Pause()
		defer replica.Resume()
		time.Sleep(10 * time.Millisecond) // Its threads stop as they leave their system calls.
	}
	return backup, CopyTree(backup, c.diskOf(replica.Name))
}

// Restore makes a backup the disk of a replica that is down.
func (c *Cluster) Restore(replica *Process, backup string) error {
	if err := c.Wipe(replica); err != nil {
		return err
	}
	return os.Rename(backup, c.diskOf(replica.Name))
}

// copyDisk gives a replica a copy of replica 1's disk, on which no replica has run yet.
func copyDisk(dst, src string, id int) error {
	if err := CopyTree(dst, src); err != nil {
		return err
	}
	path := filepath.Join(dst, "data", "FORMAT")
	format, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return os.WriteFile(path, bytes.Replace(format, []byte("replica 1"), fmt.Append(nil, "replica ", id), 1), 0o644)
}

// CopyTree copies a disk, or a part of one, within one file system.
func CopyTree(dst, src string) error {
	return fs.WalkDir(os.DirFS(src), ".", func(path string, entry fs.DirEntry, err error) error {
		from, to := filepath.Join(src, path), filepath.Join(dst, path)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(to, 0o755)
		case filepath.Ext(path) == ".sst" || filepath.Ext(path) == ".blob":
			return os.Link(from, to) // Pebble never changes a table, and a link keeps the freeze short.
		default:
			return copyFile(to, from)
		}
	})
}

func copyFile(dst, src string) error {
	in, err := os.Open(src)
	if err != nil {
		return err
	}
	defer in.Close()
	out, err := os.Create(dst)
	if err != nil {
		return err
	}
	_, err = io.Copy(out, in)
	return errors.Join(err, out.Close())
}

// CheckpointBytes adds up the files of a replica's checkpoint. It leaves out those that a compaction removes meanwhile.
func (c *Cluster) CheckpointBytes(replica *Process) (total int64) {
	_ = filepath.Walk(filepath.Join(c.diskOf(replica.Name), "data", "checkpoint"), func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			total += info.Size()
		}
		return nil
	})
	return total
}
