# Commit as .github/workflows/mergeq.yml to a repository that only operators can write, and give only that repository
# the runners with the label mergeq: any workflow on them can read /etc/mergeq/ci.
name: mergeq
on:
  workflow_dispatch:
    inputs:
      ticket:
        description: The ticket from mergeq's launcher
        required: true
permissions: {}
jobs:
  build:
    runs-on: [self-hosted, mergeq]
    # Exceeds --max-age plus the build timeout.
    timeout-minutes: 360
    steps:
      # With exec, the runner's signal reaches mergeq when the job is cancelled.
      - run: >-
          exec mergeq job --config /etc/mergeq/ci/worker.yaml --data-dir "$HOME/mergeq" --idle-timeout 10m
          --url "$GITHUB_SERVER_URL/$GITHUB_REPOSITORY/actions/runs/$GITHUB_RUN_ID"
        env:
          MERGEQ_TICKET: ${{ inputs.ticket }}
