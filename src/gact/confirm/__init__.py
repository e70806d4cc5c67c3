"""Repeats the episode of a simulated harm on live nodes."""
