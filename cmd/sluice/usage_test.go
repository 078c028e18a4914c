package main

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestASlipIsRefusedBeforeAnyClusterIsAsked(t *testing.T) {
	t.Setenv("SLUICE_GATEWAY", "127.0.0.1:1")
	for args, want := range map[string]string{
		"tools check " + os.DevNull:                "is empty",
		"resolve retry":                            "usage",
		"resolve --service= --state=refused retry": "it is empty",
		"resolve --service=mail 7.1 retry":         "usage",
		"resolve --service=mail --result=1 done":   "not with a filter",
	} {
		if _, err := sluice(t.Context(), strings.Fields(args)...); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: got %v", args, err)
		}
	}
}
