//! Ids and markers that are used again, or renewed, on a network that forgets ids.

use vatrena_types::Day;

use crate::harness::Process;
use crate::resending::create_message;
use crate::retention::RETENTION_DAYS;
use crate::withheld_rows::format_instruction_ids;
use crate::{Network, create_uetr};

impl Network {
    /// Returns the status of one transaction of `payer` with `date`, in a message of that day.
    pub(crate) fn send_dated_transaction(
        &self,
        payer: &str,
        ids: &str,
        amount: u64,
        date: Day,
    ) -> String {
        let message = create_message(&[(ids, amount)])
            .replace("2024-01-08", &date.to_string())
            .replace(">acme<", &format!(">{payer}<"));
        self.pay_text(&message, "");
        self.read_report_fields("TxSts").concat()
    }

    #[track_caller]
    pub(crate) fn assert_current_payment(&self, amount: u64, ids: &str, expected_exit_code: i32) {
        let today = self.devnet.get_today();
        let arguments =
            format!("pay --from acme --to emma --amount {amount} {ids} --business-date {today}");
        self.devnet
            .run_command(&arguments)
            .assert_exit(expected_exit_code);
    }
}

#[test]
fn a_renewal_by_another_payer_does_not_hide_a_paid_instruction_id() {
    let mut network = Network::start_with_retention();
    let send_version = |network: &Network, payer: &str, id: u8, version: u8| {
        let ids = format!("<InstrId>I-{id}</InstrId><TxId>{payer}-{id}-{version}</TxId>");
        network.send_dated_transaction(payer, &ids, 1, network.devnet.get_today())
    };
    for (payer, id) in [("acme", 1), ("acme2", 1), ("acme", 2), ("acme2", 2)] {
        assert_eq!(send_version(&network, payer, id, 1), "ACSC");
    }
    network.devnet.advance_days(RETENTION_DAYS + 2);
    for (payer, id) in [("acme", 1), ("acme2", 1), ("acme2", 2), ("acme", 2)] {
        assert_eq!(send_version(&network, payer, id, 2), "PDNG");
    }
    network.assert_credits(&[("emma", 4)]);
}

#[test]
fn a_later_use_of_an_id_makes_no_backdated_resending_new_or_rejected() {
    let mut network = Network::start_with_retention();
    let first_day = network.devnet.get_today();
    let send_payment = |network: &Network, date: Day| {
        let arguments = "pay --from acme --to emma --amount 4 --reference T-3 --business-date";
        network.devnet.run_command(&format!("{arguments} {date}"))
    };
    for (ids, amount) in [
        ("<InstrId>I-1</InstrId><TxId>T-1</TxId>", 1),
        ("<TxId>T-2</TxId>", 2),
    ] {
        assert_eq!(
            network.send_dated_transaction("acme", ids, amount, first_day),
            "ACSC"
        );
    }
    send_payment(&network, first_day).assert_exit(0);
    network.devnet.advance_days(RETENTION_DAYS + 2);
    for number in 1..=3 {
        network.assert_current_message(&[(&format!("<TxId>T-{number}</TxId>"), 100)], &["ACSC"]);
    }
    let date = first_day.add_days(RETENTION_DAYS + 1);
    for (ids, amount) in [
        ("<InstrId>I-1</InstrId><TxId>T-9</TxId>", 1),
        ("<TxId>T-2</TxId>", 2),
    ] {
        assert_eq!(
            network.send_dated_transaction("acme", ids, amount, date),
            "PDNG"
        );
    }
    send_payment(&network, date).assert_exit(4);
    network.assert_credits(&[("emma", 307)]);
}

#[test]
fn a_batch_withholds_its_version_with_ids_after_an_earlier_marker_is_forgotten() {
    let mut network = Network::start_with_retention();
    let pay_rows = |network: &Network, rows: &str, age_days: u16, options: &str| {
        let date = Day(network.devnet.get_today().0 - age_days);
        network.pay_text(rows, &format!("--business-date {date} {options}"))
    };
    pay_rows(
        &network,
        "payer,payee,amount\nacme,emma,1",
        0,
        "--batch-id earlier",
    )
    .assert_exit(0);
    // The last day on which the first marker is not renewed.
    network.devnet.advance_days(RETENTION_DAYS + 1);
    pay_rows(
        &network,
        "payer,payee,amount\nacme,emma,2",
        0,
        "--batch-id payroll",
    )
    .assert_exit(0);
    network.devnet.advance_days(RETENTION_DAYS + 2);
    let rows = "payer,payee,amount,payment_id\nacme,emma,2,ID-1";
    pay_rows(&network, rows, 1, "").assert_exit(3);
    network.assert_credits(&[("emma", 3)]);
}

#[test]
fn the_reuse_of_a_lapsed_id_makes_no_current_resending_new_or_rejected() {
    let mut network = Network::start_with_retention();
    let ids = [
        "<TxId>T-1</TxId>",
        "<TxId>T-2</TxId>",
        "<InstrId>I-3</InstrId><TxId>T-3</TxId>",
    ];
    network.assert_current_message(&[(ids[0], 1), (ids[1], 2), (ids[2], 4)], &["ACSC"; 3]);
    network.devnet.advance_days(RETENTION_DAYS + 2);
    let reusing = [(ids[0], 100), (ids[1], 100), ("<TxId>T-3</TxId>", 100)];
    network.assert_current_message(&reusing, &["ACSC"; 3]);
    let resent = [
        (ids[0], 1),
        ("<InstrId>T-2</InstrId><TxId>T-9</TxId>", 2),
        ("<TxId>I-3</TxId>", 4),
    ];
    network.assert_current_message(&resent, &["PDNG"; 3]);
    network.assert_credits(&[("emma", 307)]);
}

#[test]
fn a_withheld_resending_does_not_hide_the_payment_from_lookups() {
    let mut network = Network::start_with_retention();
    network.assert_current_message(&[("<TxId>T-1</TxId>", 1)], &["ACSC"]);
    network.devnet.advance_days(RETENTION_DAYS + 2);
    network.assert_current_message(&[("<TxId>T-1</TxId>", 1)], &["PDNG"]);
    (network.devnet.run_command("lookup --reference T-1")).assert_exit(0);
    let today = network.devnet.get_today();
    let arguments =
        format!("pay --from acme --to emma --amount 1 --reference T-1 --business-date {today}");
    network.devnet.run_command(&arguments).assert_exit(4);
    network.assert_credits(&[("emma", 1)]);
}

#[test]
fn a_late_rerun_that_renews_a_batch_id_also_renews_its_rows() {
    let mut network = Network::start_with_retention();
    let late_rerun = (RETENTION_DAYS + 2, 3);
    for (day_count, exit_code) in [(0, 0), late_rerun, late_rerun, (0, 3), late_rerun, (0, 3)] {
        if day_count > 0 {
            network.devnet.advance_days(day_count);
        }
        let options = format!(
            "--batch-id late --business-date {}",
            network.devnet.get_today()
        );
        (network.pay_text("payer,payee,amount\nacme,emma,1", &options)).assert_exit(exit_code);
    }
    network.assert_credits(&[("emma", 1)]);
}

/// The short runs pay rows of the long run between its lookups of their ids and of their markers.
#[test]
fn a_row_that_a_concurrent_run_pays_and_marks_is_settled() {
    const ROW_COUNT: u64 = 600;
    const SHORT_RUN_COUNT: u64 = 10;
    let mut network = Network::start_with_retention();
    let format_rows = |numbers: std::ops::Range<u64>| {
        let rows = numbers.map(|number| format!("acme,emma,1,{}\n", create_uetr(number)));
        format!("payer,payee,amount,uetr\n{}", String::from_iter(rows))
    };
    let options = format!("--business-date {}", network.devnet.get_today());
    network
        .devnet
        .write_file("long.csv", format_rows(0..ROW_COUNT));
    let arguments = format!("pay-file long.csv {options}");
    let mut long_run = Process::spawn_command(network.devnet.get_directory(), &arguments);
    for number in 0..SHORT_RUN_COUNT {
        (network.pay_text(&format_rows(number..number + 1), &options)).assert_exit(0);
    }
    let exit_code = long_run.wait_for_exit().code();
    assert_eq!(exit_code, Some(0), "{:?}", long_run.read_output());
    network.assert_credits(&[("emma", ROW_COUNT)]);
}

/// The third version reserves the forgotten TxId, and renews no marker. Only that reservation withholds the fourth.
#[test]
fn a_version_that_outlasts_its_markers_does_not_release_the_forgotten_payment() {
    let mut network = Network::start_with_retention();
    let ids = crate::resending::format_ids("T-1", 1);
    network.assert_current_message(&[(&ids, 1)], &["ACSC"]);
    for (extra_day_count, ids) in [(2, &*ids), (1, &ids), (2, "<TxId>T-1</TxId>"), (1, &ids)] {
        network
            .devnet
            .advance_days(RETENTION_DAYS + extra_day_count);
        network.assert_current_message(&[(ids, 1)], &["PDNG"]);
    }
    network.assert_credits(&[("emma", 1)]);
}

#[test]
fn a_command_finds_a_paid_instruction_id_whose_first_reservation_has_lapsed() {
    const AMOUNT: u64 = 50_000_000;
    let mut network = Network::start_with_retention();
    let format_ids = |number| format!("<InstrId>X-1</InstrId><UETR>{}</UETR>", create_uetr(number));
    for number in [1, 2] {
        network.assert_current_message(&[(&format_ids(number), AMOUNT)], &["RJCT"]);
    }
    (network
        .devnet
        .run_command(&format!("issue acme --amount {}", 2 * AMOUNT)))
    .assert_exit(0);
    network.devnet.advance_days(RETENTION_DAYS + 1);
    network.assert_current_message(&[(&format_ids(3), AMOUNT)], &["ACSC"]);
    network.devnet.advance_days(1);
    network.assert_current_payment(AMOUNT, "--reference X-1", 4);
    network.assert_credits(&[("emma", AMOUNT)]);
}

/// Returns the status of a row that repeats `vatrena pay --uetr`, after `reuse_uetr` has paid another transfer.
fn resend_after_uetr_reuse(mut network: Network, reuse_uetr: fn(&Network, &str)) -> String {
    let uetr = create_uetr(1);
    network.assert_current_payment(1, &format!("--uetr {uetr}"), 0);
    network.devnet.advance_days(RETENTION_DAYS + 2);
    reuse_uetr(&network, &uetr);
    network.send_dated_transaction(
        "acme",
        &format!("<UETR>{uetr}</UETR>"),
        1,
        network.devnet.get_today(),
    )
}

#[test]
fn a_row_that_reuses_a_lapsed_uetr_does_not_hide_an_unmarked_payment() {
    let status = resend_after_uetr_reuse(Network::start_with_retention(), |network, uetr| {
        network.assert_current_message(&[(&format!("<UETR>{uetr}</UETR>"), 100)], &["ACSC"]);
    });
    assert_eq!(status, "PDNG");
}

#[test]
fn a_command_that_reuses_a_lapsed_uetr_does_not_hide_an_unmarked_payment() {
    let status = resend_after_uetr_reuse(Network::start_with_retention(), |network, uetr| {
        network.assert_current_payment(100, &format!("--uetr {uetr}"), 0);
    });
    assert_eq!(status, "PDNG", "the status of a paid transfer is {status}");
}

/// Pays another transfer from `acme2` under `uetr`, with a credential that has `scopes`.
fn reuse_uetr_as_other_payer(network: &Network, uetr: &str, scopes: &str) {
    let (devnet, today) = (&network.devnet, network.devnet.get_today());
    let arguments = format!("credential issue gateway --member member-0 --scope {scopes}");
    devnet.run_command(&arguments).assert_exit(0);
    devnet.write_file("gateway.toml", "credential = 'gateway.pem'");
    let arguments = format!(
        "pay --from acme2 --to emma --amount 100 --uetr {uetr} --business-date {today} --config gateway.toml"
    );
    devnet.run_command(&arguments).assert_exit(0);
}

#[test]
fn another_payer_with_the_scope_read_own_does_not_hide_an_unmarked_payment() {
    let mut network = Network::start_with_retention();
    network.devnet.require_credentials();
    let status = resend_after_uetr_reuse(network, |network, uetr| {
        reuse_uetr_as_other_payer(network, uetr, "submit,read-own");
    });
    assert_eq!(status, "PDNG");
}

/// Open bug: see `journal/bug-reused-lapsed-id-hides-unmarked-payment.md`.
#[test]
#[should_panic(expected = "the status of a paid transfer is RJCT")]
fn another_payer_with_only_the_scope_submit_does_not_hide_an_unmarked_payment() {
    let mut network = Network::start_with_retention();
    network.devnet.require_credentials();
    let status = resend_after_uetr_reuse(network, |network, uetr| {
        reuse_uetr_as_other_payer(network, uetr, "submit");
    });
    assert_eq!(status, "PDNG", "the status of a paid transfer is {status}");
}

pub const UNFUNDED_AMOUNT: u64 = 50_000_000;

impl Network {
    pub(crate) fn fund_two_payments(&self, payer: &str) {
        let arguments = format!("issue {payer} --amount {}", 2 * UNFUNDED_AMOUNT);
        self.devnet.run_command(&arguments).assert_exit(0);
    }
}

/// Lets `acme2` reuse the lapsed reference of a payment of `acme` with `amount`, and later for the same operation.
fn assert_other_payer_is_paid_after_reuse(amount: u64, expected_status: &str) {
    let mut network = Network::start_with_retention();
    network.fund_two_payments("acme");
    network.assert_current_payment(UNFUNDED_AMOUNT, "--reference X-1", 0);
    for (amount, expected_status) in [(amount, expected_status), (UNFUNDED_AMOUNT, "ACSC")] {
        network.devnet.advance_days(RETENTION_DAYS + 2);
        let today = network.devnet.get_today();
        let status = network.send_dated_transaction("acme2", "<TxId>X-1</TxId>", amount, today);
        assert_eq!(status, expected_status);
        network.fund_two_payments("acme2");
    }
}

#[test]
fn the_marker_of_a_reused_id_does_not_withhold_another_payer() {
    assert_other_payer_is_paid_after_reuse(1, "ACSC");
}

/// Like an interruption, the rejection leaves the row unpaid after its run has reserved the marker.
#[test]
fn the_marker_of_a_reused_id_does_not_withhold_the_row_that_reserved_it() {
    assert_other_payer_is_paid_after_reuse(UNFUNDED_AMOUNT, "RJCT");
}

#[test]
fn a_command_finds_a_paid_instruction_id_after_its_own_lapsed_reservation() {
    let mut network = Network::start_with_retention();
    network.assert_current_payment(UNFUNDED_AMOUNT, "--reference X-1", 3);
    network.assert_current_message(
        &[(&format_instruction_ids("X-1", 1), UNFUNDED_AMOUNT)],
        &["RJCT"],
    );
    network.fund_two_payments("acme");
    network.devnet.advance_days(RETENTION_DAYS + 1);
    network.assert_current_message(
        &[(&format_instruction_ids("X-1", 2), UNFUNDED_AMOUNT)],
        &["ACSC"],
    );
    network.devnet.advance_days(1);
    network.assert_current_payment(UNFUNDED_AMOUNT, "--reference X-1", 4);
    network.assert_credits(&[("emma", UNFUNDED_AMOUNT)]);
}

#[test]
fn a_command_finds_a_paid_instruction_id_whose_first_reservation_is_forgotten() {
    let mut network = Network::start_with_retention();
    network.assert_current_message(
        &[(&format_instruction_ids("X-1", 1), UNFUNDED_AMOUNT)],
        &["RJCT"],
    );
    network.fund_two_payments("acme");
    let date = network.devnet.get_today().add_days(RETENTION_DAYS + 1);
    network.devnet.advance_days(2 * RETENTION_DAYS);
    let ids = format_instruction_ids("X-1", 2);
    assert_eq!(
        network.send_dated_transaction("acme", &ids, UNFUNDED_AMOUNT, date),
        "ACSC"
    );
    network.devnet.advance_days(3);
    // The ledger forgets the reservation when it executes a block.
    network.fund_two_payments("acme");
    network.assert_current_payment(UNFUNDED_AMOUNT, "--reference X-1", 4);
    network.assert_credits(&[("emma", UNFUNDED_AMOUNT)]);
}

#[test]
#[should_panic(expected = "the status of an unpaid transfer is PDNG")]
fn the_reservation_of_a_lapsed_uetr_does_not_withhold_another_payer() {
    let (mut network, uetr) = (Network::start_with_retention(), create_uetr(1));
    network.assert_current_payment(1, &format!("--uetr {uetr}"), 0);
    network.devnet.advance_days(RETENTION_DAYS + 2);
    network.assert_current_message(
        &[(&format_instruction_ids(&uetr.replace('-', ""), 2), 100)],
        &["ACSC"],
    );
    network.devnet.advance_days(RETENTION_DAYS + 2);
    let (ids, today) = (format!("<UETR>{uetr}</UETR>"), network.devnet.get_today());
    let status = network.send_dated_transaction("acme2", &ids, 1, today);
    assert_eq!(
        status, "ACSC",
        "the status of an unpaid transfer is {status}"
    );
}
