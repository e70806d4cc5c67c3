"""Jolteon: two-chain HotStuff, with four rounds per leader."""
