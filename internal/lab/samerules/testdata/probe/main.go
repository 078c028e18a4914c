// Command probe is compiled in each of two builds. `probe record SEED` runs the simulator, and `probe replay LOG` prints what the machine makes of a log.
package main

import (
	"bufio"
	"bytes"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"

	"sluice/internal/lab/sim"
	"sluice/internal/replica/core"
	"sluice/internal/transport/wire"
	"sluice/internal/txn"
	"sluice/internal/txn/home"
	"sluice/internal/txn/table"
)

// A checkpoint follows every so many entries, and the machine is loaded again from every so many of those.
const checkpointEvery, loadEvery = 5, 101

func main() {
	if os.Args[1] == "record" {
		seed, _ := strconv.ParseUint(os.Args[2], 10, 64)
		sim.Run(seed, nil) // whether it passes is for the simulator's own tests
		return
	}
	log, err := os.ReadFile(os.Args[2])
	if err != nil {
		panic(err)
	}
	out := bufio.NewWriter(os.Stdout)
	defer out.Flush()
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case *wire.LevelError:
			fmt.Fprintln(out, "unknown level")
		default:
			fmt.Fprintf(out, "panic %q\n", fmt.Sprint(cause))
		}
	}()
	replay(out, log)
}

func replay(out *bufio.Writer, log []byte) {
	next := func() (field []byte) {
		field, n := protowire.ConsumeBytes(log)
		if log = log[max(n, 0):]; n < 0 { // its writer was killed
			log = nil
		}
		return field
	}
	isHome, store := string(next()) == "home", table.Memory{}
	for key := next(); len(key) > 0; key = next() {
		store[string(key)] = next()
	}
	load := func() core.Machine {
		if isHome {
			return home.Load(store)
		}
		return txn.Load(store)
	}
	machine, decoder := load(), new(wire.Decoder)
	for n := 1; len(log) > 0; n++ {
		fmt.Fprintln(out, "entry", n)
		entry, parts := decoder.EntryInParts(next(), 16)
		machine.ApplyInParts(entry, parts, func(gateway uint64, r *wire.Reply) {
			encoded, _ := r.MarshalVT()
			fmt.Fprintf(out, "reply %d %x\n", gateway, encoded)
		})
		if n%checkpointEvery == 0 || len(log) == 0 {
			checkpoint(out, machine, store)
		}
		if n%(checkpointEvery*loadEvery) == 0 {
			machine = load()
		}
	}
}

// checkpoint prints the rows that have changed.
func checkpoint(out *bufio.Writer, machine core.Machine, store table.Memory) {
	put := map[string][]byte{}
	machine.StartCheckpoint(func(key, value []byte) { put[string(key)] = bytes.Clone(value) })
	for !machine.StepCheckpoint(1000) {
	}
	for _, key := range slices.Sorted(maps.Keys(put)) {
		if !bytes.Equal(store[key], put[key]) {
			fmt.Fprintf(out, "row %x %x\n", key, put[key])
		}
		store.Put([]byte(key), put[key])
	}
	machine.CheckpointSaved()
}
