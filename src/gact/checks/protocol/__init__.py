"""Checks of the protocol's rules, and of the nodes' use of their parameters."""
