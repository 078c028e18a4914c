package httpdriver

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"net/url"

	"sluice/internal/gateway/driver"
)

// tunnel has a proxy join a connection to an address. The proxy then sees only TLS, so it cannot resend a request.
func tunnel(conn net.Conn, proxy *url.URL, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if proxy.User != nil {
		request.Header.Set("Proxy-Authorization", "Basic "+basicCredentials(proxy.User))
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	answer, err := http.ReadResponse(bufio.NewReader(conn), request) // nothing follows it, since a client of TLS speaks first
	if err == nil && answer.StatusCode/100 != 2 {
		return driver.Safe(fmt.Sprintf("the proxy answered %d", answer.StatusCode))
	}
	return err
}

func basicCredentials(user *url.Userinfo) string {
	password, _ := user.Password()
	return base64.StdEncoding.EncodeToString([]byte(user.Username() + ":" + password))
}
