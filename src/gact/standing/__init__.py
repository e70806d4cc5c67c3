"""A standing cluster, whose nodes outlive the command that starts them."""
