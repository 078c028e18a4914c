//go:build python

package scenarios

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// The page's output shows that the mistake keeps an aborted workflow's write, and that neither safe way does.
func TestPythonSQLAlchemyGuide(t *testing.T) {
	t.Parallel()
	const page = "sqlalchemy.md"
	url := startDatabase(t)
	config := strings.ReplaceAll(guideCode(t, page, "toml"), "${DATABASE_URL}", url)
	rig := Start(t, Build(t, "sluice/cmd/sluice"), "runtime.lease = '1m'\n"+config)
	_, address, _ := strings.Cut(url, "://")
	program := exec.CommandContext(t.Context(), python, "-")
	program.Stdin, program.Stderr = strings.NewReader(guideCode(t, page, "python")), t.Output()
	program.Env = append(os.Environ(), "SLUICE_GATEWAY="+rig.GatewayList(), "ENGINE_URL=postgresql+psycopg://"+address)
	out, err := program.Output()
	must(t, err)
	equal(t, "the output", string(out), guideCode(t, page, "text"))
}

func TestPythonSessionsAsTools(t *testing.T) {
	t.Parallel()
	url := startDatabase(t)
	rig := Start(t, Build(t, "sluice/cmd/sluice"), "runtime.lease = '1m'\nservices.shop = { driver = 'postgres', url = '"+url+"' }\n"+
		"records.shelf = { service = 'shop', table = 'shelf', key_columns = ['sku'], columns = ['qty'] }\n"+
		"tools.shelf = { records = 'shelf', op = 'get', key = '{sku}' }")
	runSessionSuite(t, "sessions.py", rig, url)
}

func TestPythonSessionsActAsPlainOnes(t *testing.T) {
	t.Parallel()
	runSessionSuite(t, "session_twins.py", Start(t, Build(t, "sluice/cmd/sluice"), "runtime.lease = '1m'"), startDatabase(t))
}

func TestPythonSessionsUnderFaults(t *testing.T) {
	t.Parallel()
	runSessionSuite(t, "session_faults.py", Start(t, Build(t, "sluice/cmd/sluice"), "runtime.lease = '1m'"), startDatabase(t))
}

func runSessionSuite(t *testing.T, file string, rig *Rig, url string) {
	_, address, _ := strings.Cut(url, "://")
	suite := exec.CommandContext(t.Context(), python, "-m", "pytest", "-q", "-p", "no:cacheprovider", "../python/tests/"+file)
	suite.Stdout, suite.Stderr = t.Output(), t.Output()
	suite.Env = append(os.Environ(), "SLUICE_GATEWAY="+rig.GatewayList(), "ENGINE_URL=postgresql+psycopg://"+address)
	must(t, suite.Run())
}

func TestPythonALostSessionCallIsNotUndone(t *testing.T) {
	t.Parallel()
	_, address, _ := strings.Cut(startDatabase(t), "://")
	rig := Start(t, Build(t, "sluice/cmd/sluice"), "runtime.lease = '1m'")
	program := exec.CommandContext(t.Context(), python, "../python/tests/restored_session.py")
	var left strings.Builder
	program.Stdout, program.Stderr = &left, t.Output()
	program.Env = append(os.Environ(), "SLUICE_GATEWAY="+rig.GatewayList(), "ENGINE_URL=postgresql+psycopg://"+address)
	stop, err := program.StdinPipe()
	must(t, err)
	must(t, program.Start())
	Await(t, "a parked undo", func() bool {
		parked, _ := rig.Operate(t, "parked")
		return strings.Contains(parked, "no record of the call")
	})
	must(t, stop.Close())
	must(t, program.Wait())
	equal(t, "the points", strings.TrimSpace(left.String()), "500")
}
