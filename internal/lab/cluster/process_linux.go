package cluster

import "syscall"

// childAttributes ties a child's life to ours, even if we are killed. Its own
// process group keeps a terminal's Ctrl-C from reaching it before we stop it.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}

// serverAttributes is childAttributes for a server that has children of its own to end.
func serverAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGQUIT, Setpgid: true}
}
