"""The pool of worker processes that every command uses for parallel work."""
