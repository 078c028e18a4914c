"""The declarations of an `App`."""
