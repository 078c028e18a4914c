"""Schedules and limited keys, while nodes fail. trial.py makes the record, and rules.py judges it."""
