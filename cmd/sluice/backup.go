package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"sluice/internal/node"
	"sluice/internal/replica/wal"
)

func backupCommand() *cobra.Command {
	var keep uint
	cmd := nodeCommand("backup HOST:PORT[,...] PATH", "Copy a running cluster's state to a file, or with homes to a new directory", 2,
		func(cmd *cobra.Command, secure *tls.Config, args []string) (err error) {
			path := filepath.Clean(args[1])
			if keep > 0 {
				path = filepath.Join(path, time.Now().UTC().Format(datedBackup))
			}
			for address := range strings.SplitSeq(args[0], ",") {
				failure := backUp(cmd.Context(), address, secure, path)
				if failure == nil {
					return pruneBackups(path, keep)
				}
				err = errors.Join(err, failure)
			}
			return err
		})
	cmd.Long = cmd.Short + ".\nEach HOST:PORT is one of the orderer's replicas, and they are tried in turn. The directory gets a file for each group."
	cmd.Flags().UintVar(&keep, "keep", 0, "make a dated backup inside the directory PATH, and then delete all but so many of those, and what killed jobs have left")
	return cmd
}

func backUp(ctx context.Context, address string, secure *tls.Config, path string) error {
	partial, err := os.MkdirTemp(filepath.Dir(path), partialPrefix)
	if err != nil {
		return err
	}
	defer os.RemoveAll(partial)
	files := backupFiles{path: path, partial: partial}
	if err := errors.Join(node.Backup(ctx, address, secure, files.create), files.close()); err != nil {
		return err
	}
	return files.publish()
}

// datedBackup is the layout of a name that --keep gives.
const datedBackup = "sluice-20060102T150405.000Z"

const partialPrefix = ".partial-"

// abandonedAfter is how long nothing must have been written to a partial backup before it is taken for that of a killed job.
const abandonedAfter = time.Hour

// removeAbandoned first renames each such folder. So a job that was only paused fails, and cannot publish a part of its files.
func removeAbandoned(folder string, entries []os.DirEntry) (err error) {
	for _, entry := range entries {
		path := filepath.Join(folder, entry.Name())
		if !strings.HasPrefix(entry.Name(), partialPrefix) || !isAbandoned(path) {
			continue
		}
		if taken := path + "x"; os.Rename(path, taken) == nil { // or else another job has it
			err = errors.Join(err, os.RemoveAll(taken))
		}
	}
	return err
}

func isAbandoned(partial string) bool {
	return filepath.Walk(partial, func(_ string, file fs.FileInfo, err error) error {
		if err == nil && time.Since(file.ModTime()) < abandonedAfter {
			return fs.ErrExist
		}
		return err
	}) == nil
}

// pruneBackups deletes only dated backups that are older than the latest, so a clock that has gone back cannot cost that one.
func pruneBackups(latest string, keep uint) error {
	if keep == 0 {
		return nil
	}
	folder, name := filepath.Split(latest)
	entries, err := os.ReadDir(filepath.Clean(folder))
	err = errors.Join(err, removeAbandoned(folder, entries))
	older := slices.DeleteFunc(entries, func(entry os.DirEntry) bool {
		_, err := time.Parse(datedBackup, entry.Name())
		return err != nil || entry.Name() >= name
	})
	for _, entry := range older[:max(0, len(older)+1-int(keep))] {
		err = errors.Join(err, os.RemoveAll(filepath.Join(folder, entry.Name())))
	}
	return err
}

// backupFiles leaves what is at path until its successor is whole and durable. Only the owner may read that.
type backupFiles struct {
	path, partial string
	files         []*os.File
}

func (b *backupFiles) create(home uint32) (io.Writer, error) {
	name := "orderer"
	if home != 0 {
		name = fmt.Sprint("home-", home)
		// No rename can replace a directory, and files of two backups must never be mixed.
		if _, err := os.Lstat(b.path); !errors.Is(err, fs.ErrNotExist) {
			return nil, errors.Join(fmt.Errorf("%s exists, and the backup of a cluster with homes needs a new directory", b.path), err)
		}
	}
	file, err := os.OpenFile(filepath.Join(b.partial, name), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err == nil {
		b.files = append(b.files, file)
	}
	return file, err
}

func (b *backupFiles) close() (err error) {
	for _, file := range b.files {
		err = errors.Join(err, file.Sync(), file.Close())
	}
	return errors.Join(err, wal.SyncDir(vfs.Default, b.partial))
}

func (b *backupFiles) publish() error {
	whole := b.partial
	if len(b.files) == 1 {
		whole = b.files[0].Name()
	}
	return errors.Join(os.Rename(whole, b.path), wal.SyncDir(vfs.Default, filepath.Dir(b.path)))
}
