"""How a block's requests reach its voters."""
