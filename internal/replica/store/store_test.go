package store

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/replica/core"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, fs vfs.FS) (*Store, core.Position) {
	s, at, err := Open(Config{FS: fs, Dir: "/", CacheBytes: 1 << 20, Logger: slog.Default()})
	must(t, err)
	t.Cleanup(func() { must(t, s.Close()) })
	return s, at
}

func checkpoint(index uint64, rows map[string][]byte) *core.Checkpoint {
	c := &core.Checkpoint{At: core.Position{Term: 1, Index: index}}
	for key, value := range rows {
		c.Rows.Put([]byte(key), value)
	}
	return c
}

func list(s *Store, prefix string) (rows string) {
	s.Scan([]byte(prefix), func(key, value []byte) { rows += fmt.Sprintf("%s=%s ", key, value) })
	return rows
}

func TestSavedCheckpointSurvivesPowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s, _ := open(t, fs)
	must(t, s.Save(checkpoint(1, map[string][]byte{"a": {'1'}, "b": {'2'}, "b\xff": {'3'}, "c": {'4'}})))
	must(t, s.Save(checkpoint(2, map[string][]byte{"a": nil, "b": {}})))

	s, at := open(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	if got := list(s, ""); at.Index != 2 || got != "b= b\xff=3 c=4 " {
		t.Errorf("at %v: %q", at, got)
	}
	if got := list(s, "b\xff"); got != "b\xff=3 " {
		t.Errorf("under a prefix: %q", got)
	}
	if s.Get([]byte("a")) != nil || s.Get([]byte("b")) == nil {
		t.Error("an empty value must differ from an absent one")
	}
}

func TestSweepGoesRoundInSlicesAndCarriesOnAfterARestart(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s, _ := open(t, fs)
	c := checkpoint(1, map[string][]byte{"n": []byte("old"), "oa": []byte("old"), "oz": []byte("old")})
	for i := range sweepRows + 1 {
		c.Rows.Put(fmt.Appendf(nil, "om%d", i), []byte("new"))
	}
	c.SweepPrefix, c.Expired = []byte("o"), func(value []byte) bool { return string(value) == "old" }
	for _, want := range []string{"n=old oz=old ", "n=old "} {
		must(t, s.Save(c))
		if got := list(s, "n") + list(s, "oa") + list(s, "oz"); got != want || s.Get([]byte("om7")) == nil {
			t.Errorf("got %q, want %q", got, want)
		}
		c.Rows = nil
		must(t, s.Save(checkpoint(1, nil)))
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
		s, _ = open(t, fs)
	}
}

func TestACheckpointThatSpansLongerSweepsMore(t *testing.T) {
	s, _ := open(t, vfs.NewMem())
	c := checkpoint(1, map[string][]byte{"oz": []byte("old")})
	for i := range sweepRows + 1 {
		c.Rows.Put(fmt.Appendf(nil, "om%d", i), []byte("new"))
	}
	c.Span, c.SweepPrefix, c.Expired = 2*sliceEvery, []byte("o"), func(value []byte) bool { return string(value) == "old" }
	if must(t, s.Save(c)); s.Get([]byte("oz")) != nil {
		t.Error("the second slice was not swept")
	}
}

func TestSnapshotIsInstalledWholeOrNotAtAll(t *testing.T) {
	from, _ := open(t, vfs.NewMem())
	big := make([]byte, 300<<10)
	must(t, from.Save(checkpoint(9, map[string][]byte{"big1": big, "big2": big, "k": []byte("new")})))
	fs := vfs.NewCrashableMem()
	to, _ := open(t, fs)
	must(t, to.Save(checkpoint(1, map[string][]byte{"k": []byte("old"), "kk": []byte("gone")})))

	incoming, err := to.Import()
	must(t, err)
	var at core.Position
	must(t, from.Export(func(p core.Position) bool {
		at = p
		return from.Save(checkpoint(10, map[string][]byte{"k": []byte("too new")})) == nil
	}, func(chunk core.Chunk) bool { return incoming.Add(chunk) == nil }))
	must(t, incoming.Finish(at))

	if s, at := open(t, fs.CrashClone(vfs.CrashCloneCfg{})); at.Index != 1 || list(s, "k") != "k=old kk=gone " {
		t.Errorf("before the install: %v, %q", at, list(s, "k"))
	}
	_, err = to.Install()
	must(t, err)
	s, at := open(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	if at.Index != 9 || list(s, "k") != "k=new " || len(s.Get([]byte("big2"))) != len(big) {
		t.Errorf("after the install: %v, %q", at, list(s, "k"))
	}
	err = s.Export(func(core.Position) bool { return true }, func(core.Chunk) bool { return false })
	if !errors.Is(err, ErrInterrupted) {
		t.Errorf("an export that was given up returned %v", err)
	}
}
