//! Load generator, fault injector and history checker for the Vatrena ledger.

fn main() {}
