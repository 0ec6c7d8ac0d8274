"""The days and hours that an input covers."""
