# ops-new-cluster-submit-hangs

Its account is in [pulls-new-cluster-cannot-take-fence](pulls-new-cluster-cannot-take-fence.md).
