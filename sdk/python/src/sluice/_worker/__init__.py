"""A worker: it runs its own workflows, submitted ones, and the functions that it hosts."""
