//go:build python || integration

package scenarios

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// testFunctionsGuide runs the example of docs/functions.md in a language, which command reads from its input.
func testFunctionsGuide(t *testing.T, language string, command *exec.Cmd) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/functions.md")
	must(t, err)
	block := func(language string) string {
		return string(regexp.MustCompile("(?s)```" + language + "\n(.*?)```").FindSubmatch(page)[1])
	}
	rig := Start(t, Build(t, "sluice/cmd/sluice"), "runtime.lease = '1m'")
	command.Stdin, command.Stderr = strings.NewReader(block(language)), t.Output()
	command.Env = append(os.Environ(), "SLUICE_GATEWAY="+rig.GatewayList())
	out, err := command.Output()
	must(t, err)
	equal(t, "the output", string(out), block("text"))
}

// runGuide runs all the examples of a page in a language, as one program. They check their own results.
func runGuide(t *testing.T, name, language string, command *exec.Cmd) *Rig {
	t.Parallel()
	page, err := os.ReadFile("../../docs/" + name)
	must(t, err)
	var program strings.Builder
	for _, block := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllSubmatch(page, -1) {
		program.Write(block[1])
	}
	rig := Start(t, Build(t, "sluice/cmd/sluice"), "runtime.lease = '1m'")
	command.Stdin, command.Env = strings.NewReader(program.String()), append(os.Environ(), "SLUICE_GATEWAY="+rig.GatewayList())
	if out, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return rig
}

func testDurableGuide(t *testing.T, language string, command *exec.Cmd) {
	rig := runGuide(t, "durable.md", language, command)
	stage{runner: &runner{t: t}, rig: rig}.operatorSees("WAITING", "submissions") // the review, which is due in a week
}
