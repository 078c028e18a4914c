package account

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// These are the structures of sock_diag(7).
type (
	diagID struct {
		Port, PeerPort       [2]byte
		Address, PeerAddress [16]byte
		Interface            uint32
		Cookie               uint64
	}
	diagRequest struct {
		Header           unix.NlMsghdr
		Family, Protocol uint8
		_                uint16
		States           uint32
		ID               diagID
	}
	diagAnswer struct {
		_          uint32
		ID         diagID
		_          [3]uint32
		UID, Inode uint32
	}
)

func (s socket) owner() (uid int, err error) {
	answer, err := s.describe()
	switch {
	case err != nil && s.isOwn(): // some sandboxes have no sock_diag
		return os.Geteuid(), nil
	case errors.Is(err, unix.ENOENT):
		return 0, errNoOwner
	case err != nil:
		return 0, fmt.Errorf("sock_diag: %w", err)
	// A socket that its process has closed shows as root's. In place of one that has gone, the kernel gives the port's listener.
	case answer.Inode == 0, binary.BigEndian.Uint16(answer.ID.PeerPort[:]) != s.peer.Port():
		return 0, errNoOwner
	}
	return int(answer.UID), nil
}

// describe looks the socket up as a packet would, so its time does not grow with the machine's connections.
func (s socket) describe() (answer diagAnswer, err error) {
	const anyState, anyCookie = ^uint32(0), ^uint64(0)
	request := diagRequest{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: anyState, ID: diagID{Cookie: anyCookie}}
	if s.own.Addr().Is4() {
		request.Family = unix.AF_INET
	}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint16(request.ID.Port[:], s.own.Port())
	binary.BigEndian.PutUint16(request.ID.PeerPort[:], s.peer.Port())
	copy(request.ID.Address[:], s.own.Addr().AsSlice())
	copy(request.ID.PeerAddress[:], s.peer.Addr().AsSlice())
	encoded, _ := binary.Append(nil, binary.NativeEndian, request) // its size is fixed
	reply, err := askKernel(encoded)
	if err != nil {
		return answer, err
	}
	if reply.Header.Type == unix.NLMSG_ERROR {
		return answer, unix.Errno(-int32(binary.NativeEndian.Uint32(reply.Data)))
	}
	_, err = binary.Decode(reply.Data, binary.NativeEndian, &answer)
	return answer, err
}

func askKernel(request []byte) (reply syscall.NetlinkMessage, err error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return reply, err
	}
	defer unix.Close(fd)
	if _, err := unix.Write(fd, request); err != nil {
		return reply, err
	}
	buffer := make([]byte, os.Getpagesize())
	n, _, err := unix.Recvfrom(fd, buffer, unix.MSG_DONTWAIT) // the kernel has answered within the write
	if err != nil {
		return reply, err
	}
	messages, err := syscall.ParseNetlinkMessage(buffer[:n])
	if err != nil {
		return reply, err
	}
	return messages[0], nil
}
