"""Everything that nodes and clients send. All values are immutable, so runtimes may share them."""
