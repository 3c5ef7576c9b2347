//! A run that is killed between a payment and its markers, on a network that forgets ids.

use vatrena_client::{ClientGroup, ClientOptions, LogContent};
use vatrena_types::{Day, Genesis, Operation, Transaction};

use crate::harness::{Devnet, clock::DAY_S};
use crate::resending::create_message;
use crate::retention::RETENTION_DAYS;
use crate::withheld_rows::format_instruction_ids;
use crate::{Network, read_euros};

/// Exceeds the initial balance of acme.
const AMOUNT: u64 = 50_000_000;

/// Returns a network that will soon forget the reservation of `X-1` by a rejected row.
fn start_with_rejected_row(offset_s: i64) -> Network {
    let mut network =
        Network::open_accounts(Devnet::start_with_offset(3, RETENTION_DAYS, offset_s));
    network.assert_current_message(&[(&format_instruction_ids("X-1", 1), AMOUNT)], &["RJCT"]);
    let command = format!("issue acme --amount {}", 2 * AMOUNT);
    network.devnet.run_command(&command).assert_exit(0);
    network.devnet.advance_days(2 * RETENTION_DAYS);
    network
}

/// Returns today's reservations that precede today's first payment, and that payment.
fn read_run_until_payment(network: &Network) -> (Vec<Transaction>, Transaction) {
    let genesis = Genesis::parse_toml(&network.devnet.read_file("genesis.toml")).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = ClientGroup::new(&genesis).create_client(ClientOptions::default());
        let (mut reader, mut reservations) = (client.read_log(1, LogContent::Outcomes), Vec::new());
        loop {
            let block = reader.read_block().await.unwrap();
            if Day::from_timestamp_ms(block.header.timestamp_ms) < network.devnet.get_today() {
                continue;
            }
            for transaction in block.iter_transactions() {
                match transaction.get_body().operation {
                    Operation::Pay { .. } => return (reservations, transaction.clone()),
                    Operation::ReserveId => reservations.push(transaction.clone()),
                    _ => {}
                }
            }
        }
    })
}

/// Open bug: see `journal/bug-retention-pay-misses-forgotten-reservation.md`.
///
/// The file is paid on one network. Its transactions up to the payment are replayed on a second one.
#[test]
#[should_panic(expected = "the row is paid twice")]
fn a_command_does_not_repeat_a_row_whose_run_was_killed_before_its_markers() {
    // The row is paid at noon tomorrow, since the client of this process refuses later business dates.
    let noon_offset_s = DAY_S + DAY_S / 2 - jiff::Timestamp::now().as_second() % DAY_S;
    let offset_s = noon_offset_s - i64::from(2 * RETENTION_DAYS) * DAY_S;
    let (reservations, payment) = {
        let network = start_with_rejected_row(offset_s);
        let date = Day(network.devnet.get_today().0 + 1 - RETENTION_DAYS);
        let message = create_message(&[(&format_instruction_ids("X-1", 2), AMOUNT)]);
        (network.pay_text(&message.replace("2024-01-08", &date.to_string()), "")).assert_exit(0);
        read_run_until_payment(&network)
    };
    let mut network = start_with_rejected_row(offset_s);
    network.replay_reservations(&reservations);
    network.settle_transaction(
        payment.get_body().operation,
        payment.get_details().unwrap(),
        str::from_utf8(payment.get_remittance()).unwrap(),
    );
    network.assert_credits(&[("emma", AMOUNT)]);

    let devnet = &mut network.devnet;
    devnet.advance_days(3);
    // The ledger forgets the first reservation when it executes a block.
    devnet.run_command("issue acme --amount 1").assert_exit(0);
    let options = format!("--reference X-1 --business-date {}", devnet.get_today());
    devnet.run_command(&format!(
        "pay --from acme --to emma --amount {AMOUNT} {options}"
    ));
    assert_eq!(read_euros(devnet, "emma"), AMOUNT, "the row is paid twice");
}
