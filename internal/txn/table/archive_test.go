package table

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"sluice/internal/lab/seeds"
	"sluice/internal/transport/wire"
)

func appendBlob(row *wire.BlobRow, b []byte) []byte { return wire.Append(b, row) }

// A checkpoint is an image of its start, and is visible only once it is saved.
func TestAnArchiveIsAMapAcrossCheckpointsAndRestarts(t *testing.T) {
	seeds.Run(t, 1, 20, func(t *testing.T, seed uint64) {
		random, store := rand.New(rand.NewPCG(seed, 0)), Memory{}
		set := NewSet(store)
		archive, want := LoadArchive(set, 'a', appendBlob), map[string]string{}
		var image Memory
		saved, saving := map[string]string{}, map[string]string(nil)
		for range 3000 {
			key := fmt.Sprint(random.IntN(300)) + strings.Repeat("\x00", random.IntN(3))
			switch n := random.IntN(100); {
			case n < 20:
				want[key] = strings.Repeat(fmt.Sprint(n), random.IntN(1<<random.IntN(17)))
				archive.Put(key, &wire.BlobRow{Text: want[key]})
			case n < 25 && image == nil:
				image, saving = Memory{}, maps.Clone(want)
				set.StartCheckpoint(image.Put)
			case n < 35 && image != nil && set.StepCheckpoint(1+random.IntN(4)) && n < 28:
				maps.Copy(store, image)
				set.CheckpointSaved()
				image, saved = nil, saving
			case n == 99:
				set, image, want = NewSet(store), nil, maps.Clone(saved)
				archive = LoadArchive(set, 'a', appendBlob)
			}
			text, found := want[key]
			if got := archive.Get(key); (got != nil) != found || got.GetText() != text {
				t.Fatalf("%q has %.20q, and should have %.20q", key, got, text)
			}
		}
	})
}

func TestAnArchiveReadsAKeyOnceAndDoesNotSaveItAgain(t *testing.T) {
	store := &countedStore{Memory: Memory{"apresent": {format}}}
	set := NewSet(store)
	archive := LoadArchive(set, 'a', appendBlob)
	for range 2 {
		if archive.Get("absent") != nil || archive.Get("present") == nil || store.reads != 2 {
			t.Errorf("it was read %d times", store.reads)
		}
	}
	set.StartCheckpoint(func(key, _ []byte) { t.Errorf("%q is saved", key) })
	set.StepCheckpoint(10)
}
