"""Pull requests in several queues, with groups, skipped targets and the team's CI."""
