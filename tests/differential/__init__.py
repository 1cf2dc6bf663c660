"""Asks real clusters random questions, and compares each answer with a naive model. See docs/contributing.md."""
