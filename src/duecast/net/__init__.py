"""What every daemon needs in order to talk: identities, TLS, tasks, logs."""
