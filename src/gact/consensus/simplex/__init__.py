"""Simplex consensus (Chan and Pass, 2023), with one round per leader and collectors of votes."""
