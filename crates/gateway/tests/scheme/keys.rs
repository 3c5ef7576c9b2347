//! A message that leaves a choice of its payment is pending, names the missing field, and uses no id.

use vatrena_payments::Finding;
use vatrena_types::ProtocolVersion;

use super::banks::{Banks, create_funded_banks, create_genesis, get_account};
use super::xml::*;

/// Returns today's payment from [`MOVED_BIC`] to the second bank.
fn create_moved_payment(banks: &Banks, id: &str, uetr: &str) -> Fields {
    Fields {
        uetr: uetr.into(),
        debtor_agent: MOVED_BIC.into(),
        date: banks.get_today().to_string(),
        ..Fields::create_payment(id)
    }
}

fn assert_missing_field(banks: &mut Banks, bank: usize, xml: &str, field: &str) {
    let (inquiry, log_length) = (banks.parse_inquiry(bank, xml).unwrap(), banks.log.len());
    let finding = banks.select_payment(bank, &inquiry);
    assert!(
        matches!(&finding, Finding::Mismatch(mismatch) if mismatch.refusal.message.contains(field)),
        "{finding:?} for {xml}"
    );
    assert_eq!(banks.post_message(bank, xml), "PDNG NARR", "{xml}");
    assert_eq!(banks.log.len(), log_length, "{xml}");
}

#[test]
fn an_ambiguous_message_can_be_corrected_under_its_id() {
    let mut banks = create_funded_banks(Some(1));
    let payment = create_moved_payment(&banks, "T1", "");
    assert_eq!(banks.post_message(0, &payment.format_transfer()), "ACSC");
    let edit_field = |index: usize, text: &str| {
        let mut quotation = payment.clone();
        *quotation.list_fields()[index] = text.into();
        quotation
    };
    let (undated, without_agent) = (edit_field(5, ""), edit_field(7, ""));
    for (bank, xml, field) in [
        (0, undated.format_status_request(""), "IntrBkSttlmDt"),
        (
            0,
            undated.format_recall("F1", [BICS[0], BICS[1]]),
            "IntrBkSttlmDt",
        ),
        (
            1,
            undated.format_refusal("F1", [BICS[1], BICS[0]]),
            "IntrBkSttlmDt",
        ),
        (1, undated.format_return("F1", ""), "IntrBkSttlmDt"),
        (0, without_agent.format_status_request(BICS[1]), "DbtrAgt"),
        (1, without_agent.format_status_request(""), "DbtrAgt"),
        (1, without_agent.format_return("F1", ""), "DbtrAgt"),
        (
            1,
            edit_field(7, "NONEDEFF").format_return("F1", ""),
            "NONEDEFF",
        ),
        (
            1,
            name_debtor(&payment.format_return("F1", ""), 9),
            "member-9",
        ),
    ] {
        assert_missing_field(&mut banks, bank, &xml, field);
    }
    for (bank, xml, expected) in [
        (0, payment.format_recall("F1", [BICS[0], BICS[1]]), "ACTC"),
        (1, payment.format_refusal("F1", [BICS[1], BICS[0]]), "ACTC"),
        (1, payment.format_return("F1", ""), "ACSC"),
    ] {
        assert_eq!(banks.post_message(bank, &xml), expected, "{xml}");
    }
}

/// The first bank and then the third one pay from [`MOVED_BIC`] with equal fields, and then `version` is activated.
fn move_bic_before_activation(genesis_version: u32, version: ProtocolVersion) -> (Banks, Fields) {
    let mut genesis = create_genesis(None);
    genesis.version = genesis_version;
    let mut banks = Banks::from_genesis(genesis);
    banks.open_settlement_accounts();
    let payment = create_moved_payment(&banks, "T1", UETR);
    for bank in [0, 2] {
        banks.move_bic(bank);
        assert_eq!(banks.post_message(bank, &payment.format_transfer()), "ACSC");
    }
    banks.activate_version(version);
    (banks, payment)
}

#[test]
fn a_moved_bic_names_its_owner_only_for_a_payment_from_the_third_day_after_the_activation_on() {
    for (genesis_version, version) in [
        (5, ProtocolVersion::VERSION_3),
        (6, ProtocolVersion::VERSION_4),
    ] {
        let (mut banks, first) = move_bic_before_activation(genesis_version, version);
        for day_count in 1..=3 {
            banks.advance_days(1);
            let id = format!("D{day_count}");
            let mut payment = create_moved_payment(&banks, &id, "");
            assert_eq!(banks.post_message(2, &payment.format_transfer()), "ACSC");
            let expected = if day_count == 3 { "ACSC" } else { "PDNG NARR" };
            assert_eq!(
                banks.post_message(1, &payment.format_return(&id, "")),
                expected
            );
            payment.date.clear();
            assert_missing_field(&mut banks, 1, &payment.format_status_request(""), MOVED_BIC);
        }
        assert_missing_field(&mut banks, 1, &first.format_return("R1", ""), MOVED_BIC);
    }
}

#[test]
fn the_date_of_a_return_does_not_show_who_had_the_bic_of_its_payment() {
    let mut banks = create_funded_banks(None);
    let payment = Fields {
        debtor_agent: BICS[1].into(),
        creditor_agent: MOVED_BIC.into(),
        ..Fields::create_payment("T1")
    };
    assert_eq!(banks.post_message(1, &payment.format_transfer()), "ACSC");
    banks.move_bic(1);
    banks.activate_version(ProtocolVersion::VERSION_4);
    banks.advance_days(3);
    let today = banks.get_today().to_string();
    let format_return = |fields: &Fields| {
        (fields.format_return("R1", "")).replace(&format!("{TODAY}T"), &format!("{today}T"))
    };
    assert_eq!(banks.post_message(0, &format_return(&payment)), "ACSC");
    let own_return = format_return(&Fields {
        transaction_id: "T2".into(),
        ..payment.clone()
    });
    assert_eq!(banks.post_message(1, &own_return), "RJCT NOOR");
    let quotation = Fields {
        transaction_id: "R1".into(),
        amount: "1.00".into(),
        date: today.clone(),
        ..payment
    };
    assert_missing_field(
        &mut banks,
        1,
        &quotation.format_return_status_request(""),
        MOVED_BIC,
    );
}

/// Before protocol version 3, the ledger records no former owners.
#[test]
fn a_return_selects_only_its_payment_after_an_unrecorded_move() {
    let (mut banks, payment) = move_bic_before_activation(5, ProtocolVersion::VERSION_4);
    assert_missing_field(&mut banks, 1, &payment.format_return("R1", ""), MOVED_BIC);
    assert_eq!(
        banks.post_message(1, &payment.format_return("R1", BICS[0])),
        "ACSC"
    );
    assert_eq!(banks.get_last_transfer().payee, get_account(0));
}

#[test]
fn each_status_is_true_after_an_unrecorded_move() {
    let (mut banks, payment) = move_bic_before_activation(5, ProtocolVersion::VERSION_4);
    let without_agents = Fields {
        transaction_id: "T1".into(),
        ..Fields::default()
    };
    for bank in 0..BICS.len() {
        for receiver in ["", BICS[0], MOVED_BIC] {
            assert_missing_field(
                &mut banks,
                bank,
                &payment.format_status_request(receiver),
                MOVED_BIC,
            );
        }
        assert_missing_field(
            &mut banks,
            bank,
            &without_agents.format_status_request(MOVED_BIC),
            "DbtrAgt",
        );
    }
}

/// A known issue: neither the ledger nor the genesis file shows that the BIC has ever moved.
#[test]
#[should_panic(expected = "the return pays the first owner")]
fn a_return_selects_only_its_payment_after_an_unrecorded_move_and_its_reversal() {
    let mut genesis = create_genesis(None);
    genesis.version = 5;
    (genesis.members[0].routing_ids).push(MOVED_BIC.parse().unwrap());
    let mut banks = Banks::from_genesis(genesis);
    banks.open_settlement_accounts();
    let payment = create_moved_payment(&banks, "T1", "");
    for bank in [2, 0] {
        banks.move_bic(bank);
        assert_eq!(banks.post_message(bank, &payment.format_transfer()), "ACSC");
    }
    let status = banks.post_message(1, &payment.format_return("R1", ""));
    assert_ne!(status, "ACSC", "the return pays the first owner");
}
