//! Deterministic simulator and model checker for the Vatrena protocol.
