"""The parts of `sluice.sqlalchemy`, which runs a function with a session inside one SQL transaction."""
