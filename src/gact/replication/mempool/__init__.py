"""The requests that wait for a block."""
