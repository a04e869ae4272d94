# The steps of a pipeline named mergeq. In its settings, do not skip or cancel intermediate builds.
steps:
  - label: mergeq job
    command: exec mergeq job --config /etc/mergeq/ci/worker.yaml --data-dir "$$HOME/mergeq" --idle-timeout 5m --url "$$BUILDKITE_BUILD_URL"
    env:
      BUILDKITE_SKIP_CHECKOUT: "true"
    agents:
      queue: mergeq
    # Exceeds --max-age plus the build timeout.
    timeout_in_minutes: 360
