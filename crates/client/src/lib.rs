//! Verifying client library and gRPC definitions of the Vatrena ledger.
