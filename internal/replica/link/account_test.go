package link

import (
	"context"
	"net"
	"strings"
	"testing"

	"sluice/internal/replica/core"
	"sluice/internal/transport/account/accounttest"
	"sluice/internal/transport/socket"
)

// answerOnce is a replica for one connection. It returns its address, and later what Accept has said.
func answerOnce(t *testing.T, config net.ListenConfig) (string, <-chan error) {
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	context.AfterFunc(t.Context(), func() { listener.Close() })
	accepted := make(chan error, 1)
	go func() {
		tcp, err := listener.Accept()
		if err != nil {
			accepted <- err
			return
		}
		conn, _, err := Accept(t.Context(), tcp, nil, 1, NewMembership("", 1))
		if accepted <- err; err == nil {
			_ = conn.Write(Status, JSON(core.Status{ID: 1}))
		}
	}()
	return listener.Addr().String(), accepted
}

var gatewaysGreeting = Greeting{Version: version, Role: Ordered, From: 7, Membership: NewMembership("", 1)}

func TestAnotherAccountCannotJoinAsAGateway(t *testing.T) {
	stranger := net.Dialer{Control: accounttest.GiveAway(t)}
	address, accepted := answerOnce(t, net.ListenConfig{})
	tcp, err := stranger.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer tcp.Close()
	buffer := socket.NewWriteBuffer(tcp)
	conn := newConn(t.Context(), buffer, buffer)
	if err := conn.Write(greeting, JSON(gatewaysGreeting)); err != nil {
		t.Fatal(err)
	}
	if err := <-accepted; err == nil || !strings.Contains(err.Error(), "another account") {
		t.Errorf("the replica says %v", err)
	}
}

func TestABackupTakesNothingFromAnotherAccountsReplica(t *testing.T) {
	for _, role := range []Role{Members, Backup} {
		address, _ := answerOnce(t, net.ListenConfig{Control: accounttest.GiveAway(t)})
		if _, _, err := Dial(t.Context(), address, nil, Greeting{Role: role}); err == nil || !strings.Contains(err.Error(), oneAccount) {
			t.Errorf("the caller for %s says %v", role, err)
		}
	}
}

func TestAGatewayTakesNothingFromAnotherAccountsReplica(t *testing.T) {
	address, _ := answerOnce(t, net.ListenConfig{Control: accounttest.GiveAway(t)})
	if _, _, err := Dial(t.Context(), address, nil, gatewaysGreeting); err == nil || !strings.Contains(err.Error(), "another account") {
		t.Errorf("the gateway says %v", err)
	}
}
