format: mergeq-launcher/1
# Buildkite allows a user 50 requests a minute. The token needs the scope write_builds.
max_launches_per_minute: 40
http:
  url: https://api.buildkite.com/v2/organizations/ORGANIZATION/pipelines/mergeq/builds
  headers:
    - "Authorization: Bearer TOKEN"
    - "Content-Type: application/json"
  body: '{"commit": "HEAD", "branch": "main", "message": "mergeq ${build}", "env": {"MERGEQ_TICKET": "${ticket}"}}'
