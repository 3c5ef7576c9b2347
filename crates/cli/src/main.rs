//! Command line of the Vatrena payment ledger.

fn main() {}
