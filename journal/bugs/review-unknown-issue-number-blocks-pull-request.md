# A reference to an unknown issue blocked a pull request

Found by a model, as second reader of the fix in [bugs/clients-gitea-template-closes-wrong-issue.md](clients-gitea-template-closes-wrong-issue.md), which has the account.
