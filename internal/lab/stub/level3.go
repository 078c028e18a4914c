package stub

import "regexp"

// ForLevel3 returns a configuration as a user of 0.2.0 has it, with no word on traces.
func ForLevel3(text []byte) []byte {
	return regexp.MustCompile(`(?m)^undo_leaves_trace = false\n`).ReplaceAll(text, nil)
}
