package heap

import (
	"os"
	"runtime/debug"
	"strconv"
	"strings"
)

// Limit is the most memory that the process may have: the least of GOMEMLIMIT, its container's limit and the machine's memory.
func Limit() int64 {
	limit := debug.SetMemoryLimit(-1) // which only reads it
	if machine := machineBytes(); machine > 0 {
		limit = min(limit, int64(machine))
	}
	for _, file := range []string{"/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"} {
		text, _ := os.ReadFile(file)
		if container, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
			limit = min(limit, container)
		}
	}
	return limit
}
