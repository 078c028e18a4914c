"""The way between Python's values and JSON."""
