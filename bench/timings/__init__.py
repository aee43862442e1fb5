"""The parts of bench/time_table.py."""
