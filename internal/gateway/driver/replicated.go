package driver

// Replicated is the Driver of a service in which one server can take over from another.
type Replicated interface {
	// Server identifies the run of the server that was reached last. It is "" until one has been. It does not wait.
	Server() string
}
