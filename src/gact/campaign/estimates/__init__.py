"""The time, memory and disk that jobs need, and what this machine has."""
