package smtpdriver

import (
	"net"
	"testing"
)

func TestAGreetingHasAQualifiedNameOrAnAddress(t *testing.T) {
	for _, test := range [][3]string{
		{"gateway.example.com", "127.0.0.1", "gateway.example.com"},
		{"gateway-7", "127.0.0.1", "[127.0.0.1]"},
		{"localhost.localdomain", "::1", "[IPv6:::1]"},
	} {
		if got := helloName(test[0], net.ParseIP(test[1])); got != test[2] {
			t.Errorf("%v: got %s", test, got)
		}
	}
}
