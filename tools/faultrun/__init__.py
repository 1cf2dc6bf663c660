"""Records what clients see while nodes fail, and judges the record. See docs/guarantees.md."""
