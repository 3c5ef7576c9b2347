//! Batch dissemination and retrieval of the Vatrena ledger as an IO-free state machine.
