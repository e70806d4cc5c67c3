"""This directory is on the PYTHONPATH of an external advisor."""
