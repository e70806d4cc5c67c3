"""Makes all runs of an experiment use one version of a user's program."""
