"""A workflow's attempts and runs, as the protocol has them."""
