format: mergeq-launcher/1
# Jenkins has no rate limit of its own. This one protects its controller.
max_launches_per_minute: 120
http:
  url: https://jenkins.example.com/job/mergeq/buildWithParameters?delay=0sec
  headers:
    # The value is USER:API_TOKEN in Base64. An API token needs no CSRF crumb.
    - "Authorization: Basic CREDENTIALS"
    - "Content-Type: application/x-www-form-urlencoded"
  body: MERGEQ_TICKET=${ticket}
