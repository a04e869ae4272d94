# pulls-revert-denies-contained-landing

Its account is in [ops-revert-after-restore-denies-landing](ops-revert-after-restore-denies-landing.md).
