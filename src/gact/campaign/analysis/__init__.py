"""Pools the verdicts of a campaign over its seeds."""
