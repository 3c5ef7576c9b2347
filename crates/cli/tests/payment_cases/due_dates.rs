//! A date that is not due moves no money, and hides no status.

use std::time::Duration;

use jiff::tz::{TimeZone, offset};
use vatrena_client::{ClientGroup, ClientOptions};
use vatrena_node::key_file::read_secret_key;
use vatrena_sender::{Payment, Sender, Transfer};
use vatrena_types::testing::{get_euro, parse_account};
use vatrena_types::{Day, Genesis, PaymentDetails};

use crate::harness::clock::DAY_S;
use crate::harness::{Devnet, Output, create_command};
use crate::{Network, read_message};

/// POSIX values for UTC+14 and UTC-12. A day begins in the first at least two hours before the previous one ends in the second.
const EAST_ZONE: &str = "AAA-14";
const WEST_ZONE: &str = "BBB12";

fn get_eastern_date() -> jiff::civil::Date {
    let zone = TimeZone::fixed(offset(14));
    zone.to_datetime(jiff::Timestamp::now()).date()
}

impl Network {
    fn run_in_zone(&self, zone: &str, arguments: &str) -> Output {
        let mut command = create_command(self.devnet.get_directory(), arguments);
        Output::capture_command(command.env("TZ", zone))
    }

    /// Asserts that `command` pays 100 EUR to bob only in the eastern zone, and then is settled in both.
    #[track_caller]
    fn assert_paid_once_due(&mut self, command: &str) {
        (self.run_in_zone(WEST_ZONE, command).assert_exit(1)).assert_contains("is after today");
        self.assert_credits(&[]);
        for zone in [EAST_ZONE, WEST_ZONE] {
            self.run_in_zone(zone, command).assert_exit(0);
        }
        self.assert_credits(&[("bob", 100)]);
    }
}

fn create_message(number: u64) -> String {
    read_message("duplicate-1.xml", number)
        .replace(">acme<", ">alice<")
        .replace(">finn<", ">bob<")
        .replace("2024-01-07<", &format!("{}<", get_eastern_date()))
}

#[test]
fn a_future_date_of_an_option_is_refused_by_every_command() {
    let mut network = Network::start_small();
    let date = get_eastern_date();
    network
        .devnet
        .write_file("rows.csv", "payer,payee,amount\nalice,bob,100");
    for command in [
        "pay-file rows.csv --batch-id payroll",
        "pay --from alice --to bob --amount 100 --reference R-1",
        "pay --from alice --to bob --amount 100 --sequence 1",
        "issue bob --amount 100 --reference R-1",
    ] {
        network.assert_paid_once_due(&format!("{command} --business-date {date}"));
    }
}

#[test]
fn a_future_date_in_a_file_does_not_hide_the_status_of_a_paid_row() {
    let mut network = Network::start_small();
    let date = get_eastern_date();
    let titled_rows = format!("Due {date}\npayment_id,payer,payee,amount\nT-1,alice,bob,100");
    let dated_rows = format!("payment_id,payer,payee,amount,date\nD-1,alice,bob,100,{date}");
    for text in [&create_message(1), &titled_rows, &dated_rows] {
        network.devnet.write_file("input", text);
        network.assert_paid_once_due("pay-file input");
    }

    // An interrupted run has paid only the first row.
    let rows = format!("{dated_rows}\nD-2,alice,bob,100,{date}");
    network.devnet.write_file("input", rows);
    (network.run_in_zone(WEST_ZONE, "pay-file input"))
        .assert_exit(4)
        .assert_contains("1 settled (100.00 EUR), 0 rejected, 0 unknown, 1 not sent");
    network.assert_credits(&[]);
}

#[test]
fn a_message_without_a_settlement_date_is_due_on_the_day_of_its_creation() {
    let mut network = Network::start_small();
    let (date, now) = (get_eastern_date(), jiff::Timestamp::now());
    let create_undated_message = |number, created_at: &str| {
        create_message(number)
            .replace(&format!("<IntrBkSttlmDt>{date}</IntrBkSttlmDt>"), "")
            .replace("2024-01-07T09:00:00Z", created_at)
    };
    let message = create_undated_message(1, &format!("{date}T00:00:00"));
    network.devnet.write_file("input", message);
    network.assert_paid_once_due("pay-file input");

    // The present time is due in every zone, whatever its offset.
    let created_at = format!("{:.0}", now.display_with_offset(offset(14)));
    let message = create_undated_message(2, &created_at);
    network.devnet.write_file("input", message);
    (network.run_in_zone(WEST_ZONE, "pay-file input")).assert_exit(0);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_date_of_a_block_shows_that_a_payment_is_before_the_horizon() {
    // The network is at noon yesterday, so this process has a later horizon.
    let offset_s = -DAY_S / 2 - jiff::Timestamp::now().as_second() % DAY_S;
    let devnet = Devnet::start_with_offset(1, 1, offset_s);
    let horizon = Day(devnet.get_today().0 - 1);
    let genesis = Genesis::parse_toml(&devnet.read_file("genesis.toml")).unwrap();
    let client = ClientGroup::new(&genesis).create_client(ClientOptions {
        timeout: Duration::from_secs(2),
        max_answer_age: Some(Duration::from_secs(2 * DAY_S.unsigned_abs())),
        ..ClientOptions::default()
    });
    let transfer = Transfer {
        payer: parse_account("alice"),
        payee: parse_account("bob"),
        currency: get_euro(),
        amount: 100,
    };
    let details = PaymentDetails {
        reference: "R-1".parse().ok(),
        business_date: Some(horizon),
        ..PaymentDetails::default()
    };
    let key = read_secret_key(&devnet.get_directory().join("keys/alice.key")).unwrap();
    let result = Sender::new(client)
        .send_payment(&Payment::new(transfer, details, ""), &key)
        .await;
    assert!(
        result.is_err(),
        "a payable payment has a status: {result:?}"
    );
    let command = "pay --from alice --to bob --amount 1 --reference R-1 --business-date";
    (devnet.run_command(&format!("{command} {horizon}"))).assert_exit(0);
}
