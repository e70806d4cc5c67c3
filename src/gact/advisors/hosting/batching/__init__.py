"""Serves the calls of concurrent runs from shared replicas of a `gact.BatchAdvisor`."""
