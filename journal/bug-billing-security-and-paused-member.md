# The billing example failed with credentials, and behind a paused instance

- **Found:** An independent tester (a model) (N6).
- **Cause:** Its admin client had no security settings. On PostgreSQL, a paused instance kept its row lock indefinitely.
- **Fix:** The admin client gets the settings file, and the session sets `idle_in_transaction_session_timeout` to 5 s.
- **Test:** `SecureBillingExampleTest`. The build has no PostgreSQL, so the pause is checked only by the tester's script, which passes.
- **Cost:** An instance that is paused for 5 s in a transaction exits. SQLite cannot release a paused process's lock.
