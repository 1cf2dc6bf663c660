"""Runs the stages of `./dev test` as one graph."""
