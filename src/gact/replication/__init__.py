"""What every consensus protocol needs: blocks, certificates, payloads, the mempool and catch-up."""
