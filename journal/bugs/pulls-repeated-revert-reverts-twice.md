# pulls-repeated-revert-reverts-twice

Its account is in [access-revert-trusts-commit-message](access-revert-trusts-commit-message.md).
