//! Validator and follower of the Vatrena ledger.
