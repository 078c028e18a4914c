package main

// This file holds the flags that several commands share.

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"sluice/internal/transport/auth"
	"sluice/internal/transport/textfile"
)

const defaultGateway = "127.0.0.1:7420"

// gatewaysFromEnvironment returns at least one address.
func gatewaysFromEnvironment() []string {
	return strings.Split(cmp.Or(os.Getenv("SLUICE_GATEWAY"), defaultGateway), ",")
}

func certsFlag(cmd *cobra.Command, dir *string) {
	cmd.Flags().StringVar(dir, "certs", "", "use TLS, with this machine's `directory` from sluice certs")
}

func authorityFlag(cmd *cobra.Command, file *string) {
	cmd.Flags().StringVar(file, "ca", os.Getenv("SLUICE_CA"), "use TLS, trusting the certificates in this PEM `file`; also read from SLUICE_CA")
}

// listen refuses an address that other machines can reach, unless that is allowed.
func listen(what, address string, allowed bool, remedy string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", what, err)
	}
	if !allowed && !auth.Loopback(listener) {
		listener.Close()
		return nil, fmt.Errorf("%s %s is open to other machines: %s, or accept that with --insecure", what, address, remedy)
	}
	return listener, nil
}

// reachFlags say how a client reaches a gateway. No flag holds the token itself, as other users can read flags.
type reachFlags struct {
	tls           bool
	ca, tokenFile string
}

func addReachFlags(cmd *cobra.Command) *reachFlags {
	f := &reachFlags{}
	// TLS hides the token and the answers. It is off because sluice dev serves plain text on loopback. Turn it on for a gateway whose
	// certificate is from a public authority; --ca is for any other. Its cost was measured only for a whole cluster: see
	// journal/security.md.
	cmd.Flags().BoolVar(&f.tls, "tls", false, "reach the gateway over TLS, trusting the system's authorities")
	authorityFlag(cmd, &f.ca)
	cmd.Flags().StringVar(&f.tokenFile, "token-file", "", "read the bearer token from this `file` rather than SLUICE_TOKEN")
	return f
}

func (f *reachFlags) load() (secure *tls.Config, token string, err error) {
	if secure, err = auth.ClientTLS(f.ca); err != nil {
		return nil, "", fmt.Errorf("--ca: %w", err)
	}
	if secure == nil && f.tls {
		secure = &tls.Config{}
	}
	if f.tokenFile == "" {
		return secure, os.Getenv("SLUICE_TOKEN"), nil
	}
	content, err := textfile.Read(f.tokenFile)
	return secure, strings.TrimSpace(string(content)), err
}

func requireFlags(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}
