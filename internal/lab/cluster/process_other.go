//go:build !linux

package cluster

import "syscall"

// childAttributes leaves a child in our process group, so that a terminal's Ctrl-C ends it too.
func childAttributes() *syscall.SysProcAttr { return nil }

func serverAttributes() *syscall.SysProcAttr { return childAttributes() }
