"""The private parts of `sluice.langchain`."""
