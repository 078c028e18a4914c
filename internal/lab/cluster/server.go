package cluster

import (
	"os"
	"os/exec"
	"runtime"
)

// StartServer runs a program other than Sluice, such as PostgreSQL, and appends its output to
// the file logPath. On Linux it gets SIGQUIT if this process dies. exited is closed when it has ended.
func StartServer(cmd *exec.Cmd, logPath string) (exited <-chan struct{}, err error) {
	log, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	attributes := serverAttributes()
	if cmd.SysProcAttr != nil {
		attributes.Credential = cmd.SysProcAttr.Credential
	}
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, attributes

	started, ended := make(chan error), make(chan struct{})
	go func() {
		runtime.LockOSThread() // Linux signals the child when the thread that forked it ends.
		defer close(ended)
		err := cmd.Start()
		started <- err
		if err == nil {
			_ = cmd.Wait() // The caller finds the result in cmd.ProcessState.
		}
	}()
	return ended, <-started
}
