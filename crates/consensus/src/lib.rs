//! Availability and consensus of the Vatrena ledger as an IO-free state machine.
