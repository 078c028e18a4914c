package main

import (
	"context"
	"fmt"
	"os"
	"regexp"
)

// oracleMutants are the breaks on which something in the oracle's shop depends.
const oracleMutants = "promise-holds-no-units,promise-holds-no-minimum,credit-pins-no-row,promise-locks-no-read,read-locks-end-first," +
	"written-row-is-free-first,sweep-ends-open-promises,promise-is-only-rehearsed,report-sees-half-a-promise"

var oracleSuite = suite{"oracle", withBinary(oracle)}

var oracleFinding = regexp.MustCompile(`(?m)^BUG: expected [^;]+; got (?:\[['"])?([^:,]+?)['"]?[:,\]]`)

// oracle books a carrier on a real cluster, whose gateways, replicas and databases are killed and failed over.
// Few bookings meet the other programs meanwhile, so a break that passes is then tried without faults.
func oracle(ctx context.Context, t trial) (verdict, []byte) {
	v, output := playOracle(ctx, t)
	if v != passed {
		return v, output
	}
	v, calm := playOracle(ctx, t, "--calm")
	if v.caught {
		v.text = "only without faults: " + v.text
	}
	return v, append(output, calm...)
}

func playOracle(ctx context.Context, t trial, flags ...string) (verdict, []byte) {
	wrapper := t.path("sluice.sh") // since the launcher passes on none of Sluice's variables
	if err := os.WriteFile(wrapper, fmt.Appendf(nil, "#!/bin/sh\n%s=%s exec '%s' \"$@\"\n", switchVariable, t.name, t.binary), 0o777); err != nil {
		return unclear, []byte(err.Error())
	}
	output, err := t.execute(ctx, "python3", append([]string{"internal/lab/repro/scripts/launch.py", "admitted/oracle.py", "--binary", wrapper}, flags...)...)
	switch found := oracleFinding.FindSubmatch(output); {
	case err == nil:
		return passed, output
	case found == nil:
		return unclear, output
	default:
		return verdict{true, string(found[1])}, output
	}
}
