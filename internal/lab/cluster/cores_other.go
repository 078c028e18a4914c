//go:build !linux

package cluster

import "errors"

// HalveCores needs Linux.
func HalveCores() (undo func() error, err error) {
	return nil, errors.New("only Linux can take cores away from a run")
}
