# Following what changes outside

Two stories from other projects' bug reports stopped 0.4.0 for good, with no fault of its own.

| story | what happened | cause |
| --- | --- | --- |
| An agent rotates the database's password and rewrites the `passfile`, and the server later restarts | no commit, although `psql` logged in with the same url | pgx reads the file when it parses the url, and libpq for each connection. So it is with `sslrootcert` |
| A carrier moves by DNS. Its old load balancer keeps its connections, and answers 503 | a steady trickle of requests kept the old connections in use | an HTTP connection had no greatest age, and was kept after a 503 |

**Files.** Each connection parses the url again, and takes the password and the certificates from that (`pgdriver/login.go`). A watcher of the files was rejected: it must know which files a url, the environment and a service file name, and the library knows that already.
A `ca_file` is read for each connection too. It is read for each new transport with HTTP/2, where the library makes the connections.

**Connections.**

| option | verdict |
| --- | --- |
| look the name up again, and close the connections to other addresses | a name may answer with another part of its addresses each time, and a proxy hides them |
| close a connection after a 502, 503 or 504 | chosen for HTTP/1.1. Each old connection then costs one request. With HTTP/2 one such answer would replace a connection that thousands share |
| **a greatest age of a minute** | chosen for both. By arithmetic, 3,000 connections cost 50 handshakes a second. It also covers an old address that answers with anything else |

**Basic.** RFC 6749 has a client form-encode its id and secret before Basic, and some providers do not decode them. To try both spellings would send a wrong secret on each renewal, and may lock the client out. So `raw_basic` says which.
