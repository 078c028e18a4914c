"""The connection to a gateway, and the two ways to wait for it."""
