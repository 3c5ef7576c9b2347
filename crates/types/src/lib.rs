//! Encodings, signatures, certificates and proofs of the Vatrena ledger.
