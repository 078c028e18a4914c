package jsonvalue

import "testing"

func TestPlainKeepsTheDigitsAndDropsTheExponent(t *testing.T) {
	for given, want := range map[string]string{
		`5.0E-7`: `0.00000050`, `0E-8`: `0.00000000`, `-1.5e-7`: `-0.00000015`, `19.99e0`: `19.99`, `1E+2`: `100`, `0e3`: `0`,
		`1e+16`: `10000000000000000.0`, `1.250e2`: `125.0`, `125e-2`: `1.25`, `0.05e1`: `0.5`, `10.50`: `10.50`, `1e999999999`: `1e999999999`,
		`{"1e2":"\"1e2\\","a":[true,1e2,-2e-1]}`: `{"1e2":"\"1e2\\","a":[true,100,-0.2]}`,
	} {
		if got := Plain(given); got != want {
			t.Errorf("%s became %s, not %s", given, got, want)
		}
	}
}

func TestUnmarkedChangesOnlyMarkedFloats(t *testing.T) {
	if got := Unmarked(`["1e0",-19.99e0,1e05,1E0,5e-7,1e1e0]`); got != `["1e0",-19.99,1e05,1E0,5e-7,1e1e0]` {
		t.Error(got)
	}
}
