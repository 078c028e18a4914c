package replica

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/replica/core"
	"sluice/internal/replica/link"
	"sluice/internal/replica/wal"
)

func (cfg Config) membership() link.Membership {
	m := link.NewMembership(cfg.Cluster, append(slices.Collect(maps.Keys(cfg.Peers)), cfg.ID)...)
	m.Home = cfg.Home
	return m
}

// bindMembership refuses to run a disk with another name or other members than it was founded
// with. A follower that listed only itself would be its own majority, beside the real leader.
//
// A disk that has joined no cluster takes whatever it is given, and so does a restored one at its first start.
func bindMembership(cfg Config, d disk) error {
	given := cfg.membership().String()
	stored, err := readFile(cfg, "data", "MEMBERS")
	sum, _ := readFile(cfg, "data", membersSum) // without it, MEMBERS is believed
	switch {
	case d.recovered.Promise.Cluster == 0:
		return errors.Join(writeFile(cfg, "", incomplete), writeMembers(cfg, given+"\n"))
	case errors.Is(err, fs.ErrNotExist):
		return writeMembers(cfg, given+"\n")
	case err != nil:
		return err
	case stored != given+"\n" && sum == checksum(given+"\n"):
		return writeFile(cfg, given+"\n", "MEMBERS") // the sum shows what it said, and this disk may be the last
	case stored != given+"\n" && sum != "" && sum != checksum(stored):
		return fmt.Errorf("%w: %s does not have its checksum", core.ErrDamaged, cfg.path("data", "MEMBERS"))
	case stored != given+"\n":
		return fmt.Errorf("%s belongs to %.*s, and this is started as %s: correct --cluster, --replicas or --data",
			cfg.Dir, max(0, len(stored)-1), stored, given)
	case sum != checksum(stored):
		return writeFile(cfg, checksum(stored), membersSum)
	}
	return nil
}

// membersSum tells a damaged MEMBERS from wrong flags. It is a file of its own, since 0.3.0 compares all of MEMBERS.
const membersSum = "MEMBERS.sum"

func checksum(text string) string { return fmt.Sprintf("%08x\n", crc32.ChecksumIEEE([]byte(text))) }

func writeMembers(cfg Config, text string) error {
	return errors.Join(writeFile(cfg, checksum(text), membersSum), writeFile(cfg, text, "MEMBERS"))
}

// checkIDs refuses a list of replicas other than the disk's. Recovery asks each one whether
// it runs, so a list that left out a healthy majority would let it split their cluster.
func checkIDs(cfg Config) error {
	stored, err := readFile(cfg, "data", "MEMBERS")
	if errors.Is(err, fs.ErrNotExist) {
		return nil // it was restored, and has not been started
	}
	given := slices.Compact(cfg.membership().Replicas)
	if err == nil && !strings.HasSuffix(stored, fmt.Sprintln(given)) {
		return fmt.Errorf("%s belongs to %s, and --replicas lists %v: list them all, dead or alive",
			cfg.Dir, strings.TrimSpace(stored), given)
	}
	return err
}

// incomplete is a file that keeps a half-filled disk from passing for a whole one after a restart.
const incomplete = "INCOMPLETE"

func isIncomplete(cfg Config) bool {
	_, err := cfg.FS.Stat(cfg.path("data", incomplete))
	return !errors.Is(err, fs.ErrNotExist)
}

// markComplete removes that file once the replica may vote, and all that it needed for that is durable.
func (s *server) markComplete() error {
	for isIncomplete(s.cfg) && s.ctx.Err() == nil {
		if s.check(s.node.Complete) {
			return errors.Join(s.cfg.FS.Remove(s.cfg.path("data", incomplete)), wal.SyncDir(s.cfg.FS, s.cfg.path("data")))
		}
		pause(s.ctx, core.TickEvery)
	}
	return nil
}

func readFile(cfg Config, names ...string) (string, error) {
	file, err := cfg.FS.Open(cfg.path(names...))
	if err != nil {
		return "", err
	}
	defer file.Close()
	text, err := io.ReadAll(file)
	return string(text), err
}

// writeFile replaces a file in data/, durably and whole or not at all.
func writeFile(cfg Config, text, name string) error {
	partial := cfg.path("data", name+".partial")
	file, err := cfg.FS.Create(partial, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.WriteString(file, text)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(cfg.FS.Rename(partial, cfg.path("data", name)), wal.SyncDir(cfg.FS, cfg.path("data")))
}

// Members says which group a replica belongs to, and where it takes the group's replicas to be.
type Members struct {
	Cluster   string
	Home      uint32
	Addresses map[uint64]string
}

// AskMembers asks the replica at addr.
func AskMembers(ctx context.Context, addr string, secure *tls.Config) (Members, error) {
	conn, status, err := link.Dial(ctx, addr, secure, link.Greeting{Role: link.Members})
	if err != nil {
		return Members{}, err
	}
	defer conn.Close()
	answer := link.Greeting{Addresses: map[uint64]string{status.ID: addr}}
	_, payload, err := conn.Read()
	if err == nil {
		err = json.Unmarshal(payload, &answer)
	}
	return Members{answer.Cluster, answer.Home, answer.Addresses}, err
}

func (s *server) tellMembers(conn *link.Conn) {
	answer := link.Greeting{Membership: s.cfg.membership(), Addresses: map[uint64]string{}}
	for id := range s.cfg.Peers {
		answer.Addresses[id] = s.cfg.Locate(id)
	}
	if s.check(func() bool { s.tellStatus(conn); return true }) && conn.Write(link.Status, link.JSON(answer)) == nil {
		conn.Drain()
	}
}
