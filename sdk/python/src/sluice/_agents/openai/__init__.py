"""The private parts of `sluice.openai_agents`."""
