"""Catch-up: a lagging node fetches blocks and snapshots from its peers."""
