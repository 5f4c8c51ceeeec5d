"""The programs that goodput.py compares. Each module exports `prepare_transfer`."""
