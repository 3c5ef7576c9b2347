//! Authenticated control and bulk transports of the Vatrena ledger.
