"""The checkers' own model of the guard, which shares no code with it."""
