//! Loads a key, pays, and follows the payee's feed until it has the payment.
//!
//! ```sh
//! vatrena devnet --dir devnet    # in another terminal
//! cargo run -p vatrena-sender --example pay_and_follow -- devnet INVOICE-1
//! ```

use std::path::Path;

use anyhow::{Context, Result, ensure};
use vatrena_client::{ClientGroup, ClientOptions, Keyring};
use vatrena_keys::SigningKey;
use vatrena_sender::{Payment, Sender, Status, Transfer};
use vatrena_types::{FeedCursor, FeedSubject, Genesis, PaymentDetails, Reference, SavedCursor};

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
    let mut keyring = Keyring::default();
    keyring.add_pem(&std::fs::read_to_string(
        directory.join("keys/member-0.keyring"),
    )?)?;
    // Outside a devnet, use `.with_credential(Credential::parse_pem(..)?)`, which has the keyring.
    let client = ClientGroup::new(&genesis)
        .with_keyring(keyring)
        .create_client(ClientOptions::default());

    let transfer = Transfer {
        payer: "alice".parse()?,
        payee: "bob".parse()?,
        currency: "EUR".parse()?,
        amount: 1_250,
    };
    // The reference takes effect once, so running this again with it moves no more money.
    let details = PaymentDetails {
        member: (genesis.find_member(&"member-0".parse()?)).context("member-0 does not exist")?,
        reference: Some(Reference::parse_input(reference)?),
        ..PaymentDetails::default()
    };
    let payment = Payment::new(transfer, details, "Rent");
    let decision = Sender::new(client.clone())
        .send_payment(&payment, &key)
        .await?;
    ensure!(
        decision.status == Status::Settled,
        "not paid: {}",
        decision.describe_cause(&genesis)
    );
    let receipt = decision
        .receipt
        .context("a settled payment has a receipt")?;

    // A real reader starts at the cursor that it stored with the last page that it booked.
    let start = SavedCursor::from_height(receipt.proof.header.height);
    let mut feed = client.read_feed(FeedSubject::Account(transfer.payee), start);
    loop {
        let page = feed.wait_for_page().await?;
        for entry in page.iter_settled_payments() {
            let body = entry.transaction.get_body();
            println!("{}: {:?}", body.payer, body.operation);
            if entry.transaction == receipt.transaction {
                return Ok(FeedCursor::from_proof(&entry.proof).get_successor());
            }
        }
    }
}
