# force-push-skips-pending-in-other-queue

Its account is in [force-push-binds-only-own-queue](force-push-binds-only-own-queue.md).
