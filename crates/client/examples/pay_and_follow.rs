//! Loads a key, pays, and follows the payee's feed until it has the payment.
//!
//! ```sh
//! vatrena devnet --dir devnet    # in another terminal
//! cargo run -p vatrena-client --example pay_and_follow -- devnet INVOICE-1
//! ```

use std::path::Path;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use vatrena_client::{ClientGroup, ClientOptions};
use vatrena_keys::SigningKey;
use vatrena_types::{
    FeedCursor, FeedSubject, Genesis, Height, Operation, Outcome, PaymentDetails, Reference,
    Transaction, TransactionBody,
};

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [directory, reference] = &arguments[..] else {
        anyhow::bail!("usage: pay_and_follow DEVNET_DIRECTORY REFERENCE");
    };
    let cursor = pay_and_follow(Path::new(directory), reference).await?;
    println!("the feed continues at {cursor}");
    Ok(())
}

/// Returns the cursor from which a later run would resume.
pub async fn pay_and_follow(directory: &Path, reference: &str) -> Result<FeedCursor> {
    let genesis = Genesis::parse_toml(&std::fs::read_to_string(directory.join("genesis.toml"))?)?;
    let key = SigningKey::read_file(&directory.join("keys/alice.key"))?;
    // Outside a devnet, add `.with_credential(Credential::parse_pem(..)?)`.
    let client = ClientGroup::new(&genesis).create_client(ClientOptions::default());

    let (payer, payee) = ("alice".parse()?, "bob".parse()?);
    let body = TransactionBody {
        chain_id: genesis.compute_chain_id(),
        key: key.get_public_key(),
        payer,
        sequence: 0,
        expires_at_ms: UNIX_EPOCH.elapsed()?.as_millis() as u64 + 90_000,
        operation: Operation::Pay {
            payee,
            currency: "EUR".parse()?,
            amount: 1_250,
        },
    };
    // The reference takes effect once, so running this again with it moves no more money.
    let details = PaymentDetails {
        member: (genesis.find_member(&"member-0".parse()?)).context("member-0 does not exist")?,
        reference: Some(Reference::parse_input(reference)?),
        ..PaymentDetails::default()
    };
    let payment =
        Transaction::sign_with_nonce(body, Some(&details), rand::random(), b"Rent", &key)?;
    let mut submission = client.submit(payment.clone());
    let settled = submission.wait_for_settlement().await?;
    ensure!(
        settled.get_transaction().has_same_instruction(&payment),
        "a different payment has the reference {reference}"
    );
    let outcome = settled.receipt.proof.outcome;
    ensure!(outcome == Outcome::Settled, "rejected: {outcome}");

    // A real reader starts at the cursor that it stored with the last page that it booked.
    let start = FeedCursor::from_height(Height(settled.get_height()));
    let mut feed = client.read_feed(FeedSubject::Account(payee), start);
    loop {
        let page = feed.wait_for_page().await?;
        for entry in page.iter_settled_payments() {
            let body = entry.transaction.get_body();
            println!("{}: {:?}", body.payer, body.operation);
            if entry.transaction.shares_claim(&payment) {
                return Ok(FeedCursor::from_proof(&entry.proof).get_successor());
            }
        }
    }
}
