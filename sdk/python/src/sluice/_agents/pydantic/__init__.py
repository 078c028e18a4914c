"""The private parts of `sluice.pydantic_ai`."""
