//! `vatrena verify`: checks a receipt offline.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use vatrena_node::config::read_genesis;
use vatrena_types::{Genesis, Receipt};

use crate::describe::{describe_settlement, describe_transaction};
use crate::output::{Exit, print_line};

const MAX_RECEIPT_BYTES: u64 = 16 << 20;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    receipt: PathBuf,
}

pub fn run_command(arguments: Arguments) -> Result<Exit> {
    let genesis = read_genesis(&arguments.genesis)?;
    print_line(verify_receipt_file(&genesis, &arguments.receipt)?)?;
    Ok(Exit::Success)
}

/// Verifies a receipt file and describes what it proves.
pub fn verify_receipt_file(genesis: &Genesis, path: &Path) -> Result<String> {
    let genesis = &mut genesis.clone();
    let mut read_receipt = || -> Result<Receipt> {
        let content = vatrena_storage::read_bounded(path, MAX_RECEIPT_BYTES)?;
        let (receipt, changes) = Receipt::decode_file_with_changes(&content)?;
        genesis.apply_changes(&changes)?;
        genesis.check_protocol()?;
        receipt.verify_receipt(&genesis.build_committee())?;
        Ok(receipt)
    };
    let receipt = read_receipt().with_context(|| format!("cannot verify {}", path.display()))?;
    Ok(match receipt {
        Receipt::Settlement(receipt) => {
            format!("valid receipt, {}", describe_settlement(genesis, &receipt))
        }
        Receipt::Commit(receipt) => format!(
            "valid receipt, committed at height {}, which does not prove the outcome: {}",
            receipt.proof.get_block().height,
            describe_transaction(genesis, &receipt.transaction),
        ),
    })
}
