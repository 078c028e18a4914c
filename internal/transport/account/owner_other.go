//go:build unix && !linux

package account

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
)

// owner asks lsof, which macOS has. That shows another account's sockets only to root, so they may seem to have no owner.
func (s socket) owner() (uid int, err error) {
	if s.isOwn() {
		return os.Geteuid(), nil
	}
	name := "n" + s.own.String()
	if s.peer.IsValid() {
		name += "->" + s.peer.String()
	}
	listing, err := exec.Command("/usr/sbin/lsof", "-nP", "-Fun", fmt.Sprint("-iTCP:", s.own.Port())).Output()
	if _, foundNone := errors.AsType[*exec.ExitError](err); err != nil && !foundNone {
		return 0, err
	}
	for field := range strings.FieldsSeq(string(listing)) {
		if field == name {
			return uid, nil
		}
		if number, ok := strings.CutPrefix(field, "u"); ok {
			if uid, err = strconv.Atoi(number); err != nil {
				return 0, err
			}
		}
	}
	return 0, errNoOwner
}
