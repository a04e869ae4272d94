format: mergeq-launcher/1
# 480 an hour stays below GitHub's limit of 500 content-creating requests. Use a token that mergeq uses for nothing else,
# with write access to Actions.
max_launches_per_minute: 8
start_timeout: 10m
http:
  url: https://api.github.com/repos/OWNER/REPOSITORY/actions/workflows/mergeq.yml/dispatches
  headers:
    - "Authorization: Bearer TOKEN"
    - "Accept: application/vnd.github+json"
    - "Content-Type: application/json"
  body: '{"ref": "main", "inputs": {"ticket": "${ticket}"}}'
