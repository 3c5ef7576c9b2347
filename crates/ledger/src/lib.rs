//! Accounts and deterministic execution of the Vatrena ledger.
