//! A run that reports a payment as settled keeps its ids in use for a whole id window, even if it only looks it up.

use crate::Network;
use crate::harness::Devnet;

const ROWS: &str = "payer,payee,amount,payment_id\nalice,bob,100,INV-1";
const ROWS_WITHOUT_IDS: &str = "payer,payee,amount\nalice,bob,100";

/// Starts a network with an id window of one day. Returns the option for its first business date.
fn start_network() -> (Network, String) {
    let network = Network::observe_devnet(Devnet::start_with_retention(1, 1), &["bob"]);
    let date_option = network.format_date_option();
    (network, date_option)
}

impl Network {
    fn format_date_option(&self) -> String {
        format!("--business-date {}", self.devnet.get_today())
    }

    /// Asserts that `command` is withheld under the date of the next day.
    #[track_caller]
    fn assert_withheld_tomorrow(&mut self, command: &str) {
        self.devnet.advance_days(1);
        let command = format!("{command} {}", self.format_date_option());
        let output = self.devnet.run_command(&command);
        self.assert_credits(&[]);
        output.assert_exit(4);
    }
}

#[test]
fn a_deferred_row_renews_its_ids() {
    let (mut network, date_option) = start_network();
    network.pay_text(ROWS, &date_option).assert_exit(0);
    // The marker of this batch defers every later run of `ROWS`.
    (network.pay_text(ROWS_WITHOUT_IDS, &format!("--batch-id b {date_option}"))).assert_exit(0);
    network.assert_credits(&[("bob", 200)]);
    network.devnet.advance_days(1);
    network.pay_text(ROWS, &date_option).assert_exit(0);
    network.assert_withheld_tomorrow("pay-file input");
}

#[test]
fn a_row_without_its_key_is_final_only_if_another_key_renews_its_ids() {
    let (mut network, date_option) = start_network();
    network.pay_text(ROWS, &date_option).assert_exit(0);
    network.assert_credits(&[("bob", 100)]);
    network.devnet.advance_days(1);
    let directory = network.devnet.get_directory().to_owned();
    let rename_file = |from: &str, to: &str| {
        std::fs::rename(directory.join(from), directory.join(to)).unwrap();
    };
    rename_file("keys", "all-keys");
    std::fs::create_dir(directory.join("keys")).unwrap();
    network.pay_text(ROWS, &date_option).assert_exit(1);
    rename_file("all-keys", "keys");
    rename_file("keys/alice.key", "alice.key");
    network.pay_text(ROWS, &date_option).assert_exit(0);
    rename_file("alice.key", "keys/alice.key");
    network.assert_withheld_tomorrow("pay-file input");
}

#[test]
fn a_payment_that_is_dated_before_the_horizon_renews_its_ids() {
    let (mut network, date_option) = start_network();
    network.devnet.write_file("ids.csv", ROWS);
    let payment = "pay --from alice --to bob --amount 100 --reference";
    let last_date = network.devnet.get_today().add_days(4);
    let commands = [
        "pay-file ids.csv".to_owned(),
        format!("{payment} R-1"),
        format!("{payment} R-2 --deadline {last_date}T00:00:00Z"),
    ];
    for day_index in 0..3 {
        if day_index > 0 {
            network.devnet.advance_days(1);
        }
        for command in &commands {
            (network
                .devnet
                .run_command(&format!("{command} {date_option}")))
            .assert_exit(0);
        }
    }
    network.assert_credits(&[("bob", 300)]);
    network.assert_withheld_tomorrow(&commands[0]);
    for command in &commands[1..] {
        let command = format!("{command} {}", network.format_date_option());
        network.devnet.run_command(&command).assert_exit(4);
    }
    network.assert_credits(&[]);
}

#[test]
fn a_batch_that_is_dated_before_the_horizon_renews_its_binding() {
    let (mut network, date_option) = start_network();
    for day_index in 0..3 {
        if day_index > 0 {
            network.devnet.advance_days(1);
        }
        (network.pay_text(ROWS_WITHOUT_IDS, &format!("--batch-id b {date_option}"))).assert_exit(0);
    }
    network.devnet.advance_days(1);
    let edited_rows = format!("{ROWS_WITHOUT_IDS}\nalice,bob,1");
    let options = format!("--batch-id b {}", network.format_date_option());
    (network.pay_text(&edited_rows, &options).assert_exit(1)).assert_contains("already used");
    network.assert_credits(&[("bob", 100)]);
}

#[test]
fn a_resending_with_a_replaced_key_has_no_final_status_on_a_later_day() {
    let (Network { mut devnet, .. }, date_option) = start_network();
    let issue = "credential issue submitter --scope submit --member member-0 --out submit.pem";
    devnet.run_command(issue).assert_exit(0);
    devnet.write_file("submit.toml", "credential = 'submit.pem'");
    let payment = format!(
        "pay --from alice --to bob --amount 1 --reference R-1 --config submit.toml {date_option}"
    );
    devnet.run_command(&payment).assert_exit(0);
    let replaced_key = devnet.read_file("keys/alice.key");
    devnet
        .run_command("account rotate-key alice")
        .assert_exit(0);
    let current_key = devnet.read_file("keys/alice.key");
    devnet.advance_days(1);
    devnet.write_file("keys/alice.key", replaced_key);
    (devnet.run_command(&payment).assert_exit(4)).assert_contains("current key");
    devnet.write_file("keys/alice.key", current_key);
    devnet.run_command(&payment).assert_exit(0);
}
