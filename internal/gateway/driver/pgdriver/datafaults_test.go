package pgdriver

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestThePythonSDKListsTheSameDataFaults(t *testing.T) {
	source, err := os.ReadFile("../../../../sdk/python/src/sluice/_app/datafaults.py")
	if err != nil {
		t.Fatal(err)
	}
	want := "= (\n"
	for _, rule := range dataFaults {
		want += fmt.Sprintf("    (%q, %q, %s),\n", rule.state, rule.routine, map[bool]string{true: "True", false: "False"}[rule.isDatas])
	}
	if want += ")\n"; !strings.Contains(string(source), want) {
		t.Fatalf("datafaults.py must have _RULES %s", want)
	}
}
