//go:build python || integration

package scenarios

import (
	"bytes"
	"os"
	"os/exec"
	"regexp"
	"testing"
)

// testTestingGuide runs the example of docs/testing.md in a language, which starts its own cluster.
func testTestingGuide(t *testing.T, language string, command *exec.Cmd) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/testing.md")
	must(t, err)
	command.Stdin = bytes.NewReader(regexp.MustCompile("(?s)```" + language + "\n(.*?)```").FindSubmatch(page)[1])
	command.Env = append(os.Environ(), "SLUICE_BINARY="+Build(t, "sluice/cmd/sluice"))
	if out, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}
