//! Write-ahead log, segments and indexes of the Vatrena ledger.
