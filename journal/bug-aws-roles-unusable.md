# Roles of web identities and profiles did not work

- **Found:** An independent tester, a model: M2 of `interactions/findings.md`, by reading.
- **How it showed:** "Found no credentials", or the role of the node in place of that of the service account.
- **Cause:** The chain had no web identity provider, and the release lacked the SDK's `sts` module.
- **Fix:** Both are added. The provider follows the profile files, so that a configuration with both keeps its identity. The SDK builds the STS client itself and would ask the instance metadata service for the region, so the broker sets `aws.region`, and `aws.disableEc2Metadata` unless that service is enabled.
- **Test:** `S3CredentialsTest`, against a mock of STS. It was not run against AWS.
- **Options and remainder:** An STS client of our own would cover web identities, but not profiles, whose factory takes none.
