format: mergeq-launcher/1
http:
  url: https://buildbot.example.com/api/v2/forceschedulers/mergeq
  headers:
    - "Content-Type: application/json"
  body: '{"jsonrpc": "2.0", "id": 1, "method": "force", "params": {"reason": "mergeq ${build}", "ticket": "${ticket}", "labels": "${labels}"}}'
