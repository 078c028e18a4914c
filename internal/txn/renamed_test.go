package txn

import (
	"strings"
	"testing"

	"sluice/internal/transport/wire"
)

func TestARenameDoesNotLiftTheGuardOfAGivenUpCall(t *testing.T) {
	w := newWorld(t)
	nameService := func(name string) {
		command := w.configureCommand(arguments{named: map[string]string{"tools." + name: "1"}})
		command.GetConfigure().Settings.Services = []*wire.ServiceLimits{{Name: name}}
		w.log(1, command, nil)
		w.step("hear-configuration")
	}
	w.playSeam("a: call charge card/1", "doubt e1", "resolve e1 GIVE_UP")
	nameService("card")
	nameService("bank")
	if got := w.playSeam("a.2: call charge bank/1"); !strings.Contains(got, "its earlier call to card may still stand") {
		t.Errorf("the id charges again:\n%s", got)
	}
}
