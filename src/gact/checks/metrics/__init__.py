"""The measurements of one run."""
