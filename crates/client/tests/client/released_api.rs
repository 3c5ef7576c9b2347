//! Programs written against the documents of 0.1.0. The test is that they compile.

#![expect(dead_code, reason = "the functions are compiled, not run")]

use std::error::Error;

use vatrena_client::{Client, ClientGroup, ClientOptions, LogContent};
use vatrena_types::{AccountId, Genesis, Transaction};

/// The example of the crate's documentation.
async fn submit_payment(
    genesis: &Genesis,
    payment: Transaction,
) -> Result<(), vatrena_client::SubmitError> {
    let client = ClientGroup::new(genesis).create_client(ClientOptions::default());
    let mut submission = client.submit(payment);
    let committed = submission.wait_for_commit().await?;
    println!(
        "in the log at height {}, not yet paid",
        committed.get_height()
    );
    let settled = submission.wait_for_settlement().await?;
    println!("outcome: {}", settled.get_outcome());
    Ok(())
}

/// The reads of the example in `docs/api.md`.
async fn read_ledger(
    client: &Client,
    name: AccountId,
    payer: AccountId,
    sequence: u64,
) -> Result<(), Box<dyn Error>> {
    let _account = client.get_account(name).await?;
    let _settled = client.get_settlement(payer, sequence).await?;
    let mut reader = client.read_log(1, LogContent::Transactions);
    let _block = reader.read_block().await?;
    Ok(())
}

async fn use_integer_indexes(
    group: &ClientGroup,
    payment: Transaction,
    validator: u16,
) -> Result<u16, Box<dyn Error>> {
    let client = group.create_client(ClientOptions {
        preferred_validator: Some(validator),
        ..ClientOptions::default()
    });
    client.get_status(0).await?;
    client.get_status(validator).await?;
    for validator in group.get_committee().iter_validators() {
        client.get_status(validator).await?;
    }
    let mut submission = client.submit(payment);
    submission.send_copy_to(1);
    let committed = submission.wait_for_commit().await?;
    let lane = committed.receipt.proof.batches[0].lane;
    if lane == validator || lane != 0 {
        println!("lane {lane}");
    }
    Ok(committed.validator_index)
}

async fn use_integer_heights(group: &ClientGroup, height: u64) -> Result<u64, Box<dyn Error>> {
    let client = group.create_client(ClientOptions {
        high_water_mark: height,
        ..ClientOptions::default()
    });
    let head_height: u64 = client.get_head_height().await?;
    let mut reader = client.read_log(height, LogContent::Transactions);
    let block = reader.read_block().await?;
    if block.header.height >= head_height || height == block.header.height {
        println!("block {}", block.header.height);
    }
    client.raise_high_water_mark(block.header.height);
    client.read_log(block.header.height + 1, LogContent::Transactions);
    Ok(reader.get_next_height().max(client.get_high_water_mark()))
}
