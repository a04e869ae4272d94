"""A black-box audit of mergeq that shares no code with it."""
