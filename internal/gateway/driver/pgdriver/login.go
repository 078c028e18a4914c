package pgdriver

import (
	"context"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
)

// login is a service's url. As in libpq, the password and certificate files that it names are read for each connection.
type login string

const errUnreadableLogin = driver.Safe("a certificate or key file that the url names cannot be used")

func (l login) connect(ctx context.Context, config *pgconn.Config) (*pgconn.PgConn, error) {
	config = config.Copy()
	if err := l.reread(config); err != nil {
		return nil, err
	}
	return pgconn.ConnectConfig(ctx, config)
}

// beforeConnect changes a config that is the caller's own copy.
func (l login) beforeConnect(_ context.Context, config *pgx.ConnConfig) error {
	return l.reread(&config.Config)
}

func (l login) reread(config *pgconn.Config) error {
	fresh, err := pgconn.ParseConfig(string(l))
	if err != nil { // its text would quote the url
		return errUnreadableLogin
	}
	config.Password = fresh.Password
	for _, from := range hostsOf(fresh) {
		if from.TLSConfig == nil {
			continue
		}
		for _, h := range hostsOf(config) { // which all have the same files
			if to := h.TLSConfig; to != nil {
				to.RootCAs, to.VerifyPeerCertificate = from.TLSConfig.RootCAs, from.TLSConfig.VerifyPeerCertificate
				to.Certificates, to.GetClientCertificate = from.TLSConfig.Certificates, from.TLSConfig.GetClientCertificate
			}
		}
		break
	}
	return nil
}
