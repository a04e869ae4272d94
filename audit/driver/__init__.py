"""Runs a cluster under load and faults, and records what happens."""
