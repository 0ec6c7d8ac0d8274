"""Stored files and their copies."""
