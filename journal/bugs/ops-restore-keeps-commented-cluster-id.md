# Three edits of files went wrong

Found by a model, as tester.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `restore` edited the comment `#cluster_id:`, and so admitted old nodes | A regular expression | It uses `ConfigEditor` |
| A comment after `[` crashed `add-coordinator` | SnakeYAML's comment mode fails inside flow collections | Such comments move above the collection. If the mode still fails, the edit drops the comments and warns |
| `add-coordinator` extended a shared trust file, and reset its mode | It edited every configured path | It names a file outside the cluster's directory instead, and every edit keeps the mode and the group |

**Tests.** `ClusterCommandTest.editKeepsTheModeAndEveryComment`, `additionLeavesATrustFileOutsideTheDirectory`.

**Cost.** The operator extends a trust file outside the directory.
