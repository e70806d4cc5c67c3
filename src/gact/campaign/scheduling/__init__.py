"""Decides which job runs when and where, and reacts to its result."""
