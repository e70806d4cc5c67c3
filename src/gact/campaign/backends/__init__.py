"""Executes jobs on this machine or on Ray hosts, and stores their outputs."""
