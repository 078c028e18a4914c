package main

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/encoding/protowire"

	"sluice/internal/transport/wire"
)

// distinctLogs leaves out each log with which another begins, as most followers' do.
func distinctLogs(dir string) (paths []string, err error) {
	type log struct {
		path string
		data []byte
	}
	var logs []log
	all, _ := filepath.Glob(filepath.Join(dir, "*.log")) // the pattern is sound
	for _, path := range all {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		logs = append(logs, log{path, data})
	}
	slices.SortFunc(logs, func(a, b log) int { return bytes.Compare(a.data, b.data) })
	for i, l := range logs {
		if i == len(logs)-1 || !bytes.HasPrefix(logs[i+1].data, l.data) {
			paths = append(paths, l.path)
		}
	}
	return paths, nil
}

// compare replays a log in both builds, until it ends or reaches a level that one of them lacks. It describes their first difference, if they have one.
func (b builds) compare(ctx context.Context, log string) (entries int, difference string, err error) {
	var said [2][]string
	for i, probe := range []string{b.released, b.present} {
		out, err := output(exec.CommandContext(ctx, probe, "replay", log))
		if err != nil {
			return 0, "", err
		}
		said[i] = strings.Split(string(out), "\n") // so the last is empty
	}
	const unknownLevel = "unknown level"
	for i, released := range said[0] {
		switch present := said[1][i]; {
		case released == unknownLevel || present == unknownLevel:
			return entries, "", nil
		case released != present:
			return entries, fmt.Sprintf("after entry %d\n  released: %s\n  present:  %s", entries, describe(released), describe(present)), nil
		case strings.HasPrefix(released, "entry "):
			entries++
		}
	}
	return entries, "", nil
}

// describe decodes a line of a probe.
func describe(line string) string {
	fields := strings.Split(line, " ")
	if len(fields) != 3 {
		return line
	}
	key, _ := hex.DecodeString(fields[1])
	value, _ := hex.DecodeString(fields[2])
	switch reply := new(wire.Reply); {
	case fields[0] == "reply" && reply.UnmarshalVT(value) == nil:
		return fmt.Sprintf("reply to %s: %s", fields[1], prototext.MarshalOptions{}.Format(reply))
	case fields[0] == "row" && len(value) > 0:
		return fmt.Sprintf("row %q: %s", key, describeFields(value[1:])) // after its format
	case fields[0] == "row":
		return fmt.Sprintf("row %q is deleted", key)
	}
	return line
}

// describeFields shows a message of no known type by the numbers of its fields, and anything else as text.
func describeFields(message []byte) string {
	var fields []string
	for rest := message; len(rest) > 0; {
		number, kind, size := protowire.ConsumeField(rest)
		if size < 0 {
			return fmt.Sprintf("%q", message)
		}
		_, _, tagSize := protowire.ConsumeTag(rest)
		switch value := rest[tagSize:size]; kind {
		case protowire.VarintType:
			n, _ := protowire.ConsumeVarint(value)
			fields = append(fields, fmt.Sprintf("%d:%d", number, n))
		case protowire.BytesType:
			inner, _ := protowire.ConsumeBytes(value)
			fields = append(fields, fmt.Sprintf("%d:%s", number, describeFields(inner)))
		default:
			fields = append(fields, fmt.Sprintf("%d:%x", number, value))
		}
		rest = rest[size:]
	}
	return "{" + strings.Join(fields, " ") + "}"
}
