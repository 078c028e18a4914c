"""N47, N48. A Go function's input has an enum that starts at 1, and whose MarshalJSON writes its name and refuses any
other number, as the code that jsonenums generates does. Its schema says "integer", since its zero cannot be written.
So every typed call fails the function's own schema. With --control the enum starts at 0.
"""

import _rig
from launch import CONTROL

GO = """package main
import ("context"; "encoding/json"; "fmt"; "log"; "os"; "sluice/client")
type Speed int
const Express Speed = FIRST
func (s Speed) MarshalJSON() ([]byte, error) {
	if s != Express { return nil, fmt.Errorf("invalid Speed: %d", s) }
	return []byte(`"express"`), nil
}
func (s *Speed) UnmarshalJSON(data []byte) error {
	if string(data) != `"express"` { return fmt.Errorf("invalid Speed: %s", data) }
	*s = Express
	return nil
}
type Request struct { Speed Speed `json:"speed"` }
var app client.App
var quote = client.Read(&app, client.Tool{Name: "quote", Resources: []string{}}, func(context.Context, Request) (string, error) { return "quoted", nil })
func main() {
	c, err := app.Start(context.Background(), client.Config{Gateways: []string{os.Args[1]}})
	if err != nil { log.Fatal(err) }
	got := ""
	_, err = client.Run(context.Background(), c, client.Workflow{ID: "w"}, func(ctx context.Context, tx *client.Tx) (_ any, err error) {
		got, err = quote.Call(ctx, tx, Request{Express})
		return nil, err
	})
	if err != nil { got = err.Error() }
	json.NewEncoder(os.Stdout).Encode(got)
}
"""


def trial():
    return "quoted", _rig.output(_rig.go_command(GO.replace("FIRST", "0" if CONTROL else "1")), _rig.dev())


_rig.main(trial)
