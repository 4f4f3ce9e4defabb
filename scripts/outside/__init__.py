"""The parts of blackbox.py. They share no code with the venue, and know it only by its documents."""
