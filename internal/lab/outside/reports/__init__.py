"""The trial `reports`: snapshots of sums that every writer keeps constant, while nodes and databases fail."""
