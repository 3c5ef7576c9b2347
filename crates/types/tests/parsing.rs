//! Bad input is refused with its cause, and good input round-trips.

use proptest::prelude::*;
use vatrena_types::{
    AmountError, Batch, Digest, Genesis, GenesisError, LegacyCommitRule, MAX_TRANSACTION_BYTES,
    PaymentDetails, Reference, SignedBatchHeader, Transaction, TransactionError, encode,
    format_amount, parse_amount,
    testing::{TestNetwork, derive_key},
};

#[test]
fn a_reference_that_the_commands_would_change_is_refused() {
    let network = TestNetwork::new(1);
    for (text, is_normal) in [
        ("INV-1", true),
        ("Caf\u{e9} 1", true),
        ("INV-1 ", false),
        ("Cafe\u{301}", false),
        ("INV\u{200b}1", false),
    ] {
        let details = PaymentDetails {
            reference: Some(text.parse().unwrap()),
            ..PaymentDetails::default()
        };
        let transaction = network.sign_detailed_payment("alice", "bob", 1, &details);
        assert_eq!(transaction.check_names(true).is_ok(), is_normal, "{text:?}");
        assert_eq!(transaction.check_names(false), Ok(()));
    }
}

#[test]
fn references_are_read_as_in_the_shared_vectors() {
    let vectors: serde_json::Value =
        serde_json::from_str(include_str!("../../../test-vectors/ids.json")).unwrap();
    let ranges: Vec<(u32, u32)> = serde_json::from_value(vectors["invisible"].clone()).unwrap();
    for character in '!'..=char::MAX {
        let is_invisible = character.is_control()
            || character.is_whitespace()
            || (ranges.iter()).any(|&(first, last)| (first..=last).contains(&character.into()));
        let result = Reference::parse_input(&format!("1{character}1"));
        assert_eq!(result.is_err(), is_invisible, "{character:?}");
    }
    let texts: Vec<(String, String)> =
        serde_json::from_value(vectors["normalized"].clone()).unwrap();
    for (text, expected) in texts {
        assert_eq!(Reference::parse_input(&text).unwrap().as_str(), expected);
    }
}

#[test]
fn amounts_are_exact_or_refused() {
    assert_eq!(parse_amount("12.5", 2), Ok(1_250));
    assert_eq!(parse_amount("007", 0), Ok(7));
    assert!(matches!(
        parse_amount("12.501", 2),
        Err(AmountError::TooManyDecimals { .. })
    ));
    assert!(matches!(
        parse_amount("92233720368547758.08", 2),
        Err(AmountError::Overflow(_))
    ));
    for text in [
        "", ".", "1.", ".5", "-1", "+1", "1,50", "1e3", "1 000", "1.2.3", "１",
    ] {
        assert_eq!(
            parse_amount(text, 2),
            Err(AmountError::Syntax(text.to_owned()))
        );
    }
    assert_eq!(format_amount(-5, 2), "-0.05");
}

#[test]
fn transaction_errors_name_the_cause() {
    let network = TestNetwork::new(1);
    let payment = network.sign_payment("alice", 1, "bob", 5);
    let sign_with = |remittance_length, key| {
        Transaction::sign_body(
            *payment.get_body(),
            &vec![7; remittance_length],
            &derive_key(key),
        )
    };
    let largest_remittance =
        MAX_TRANSACTION_BYTES - Transaction::compute_length(payment.get_body(), None);

    let largest = sign_with(largest_remittance, "alice").unwrap();
    assert_eq!(largest.get_remittance().len(), largest_remittance);
    assert_eq!(
        Transaction::decode(largest.get_bytes().clone()),
        Ok(largest)
    );
    assert_eq!(
        sign_with(largest_remittance + 1, "alice"),
        Err(TransactionError::TooLarge(65_537))
    );
    let forged = sign_with(0, "mallory").unwrap();
    assert_eq!(
        forged.verify_signature(network.committee.get_chain_id()),
        Err(TransactionError::InvalidSignature)
    );
    assert!(matches!(
        payment.verify_signature(Digest::ZERO),
        Err(TransactionError::WrongNetwork { .. })
    ));
    assert_eq!(
        Transaction::decode(vec![8; 200].into()),
        Err(TransactionError::UnsupportedVersion(8))
    );
}

#[test]
fn a_changed_batch_byte_fails_decoding_or_the_owner_signature() {
    let network = TestNetwork::new(2);
    let payments = (0..3)
        .map(|sequence| network.sign_payment("alice", sequence, "bob", 1))
        .collect();
    let batch = Batch::seal_transactions(&network.signers[1], 4, Digest([9; 32]), payments);
    assert_eq!(
        encode(batch.get_signed_header()).len(),
        SignedBatchHeader::ENCODED_BYTES
    );
    let is_valid = |bytes: Vec<u8>| {
        Batch::decode(bytes.into()).is_ok_and(|batch| {
            batch
                .get_signed_header()
                .verify_signature(&network.committee)
        })
    };
    assert!(is_valid(batch.get_bytes().to_vec()));
    for index in 0..batch.get_bytes().len() {
        let mut altered = batch.get_bytes().to_vec();
        altered[index] ^= 1;
        assert!(!is_valid(altered), "byte {index}");
    }
}

#[test]
fn details_that_pass_decoding_can_be_read() {
    let details = PaymentDetails {
        reference: Some("TX-1".parse().unwrap()),
        debtor_name: "Müller".to_owned(),
        attributes: vec![("Nb".to_owned(), "17".to_owned()); 2],
        ..PaymentDetails::default()
    };
    let payment = TestNetwork::new(1).sign_detailed_payment("alice", "bob", 1, &details);
    assert_eq!(payment.get_details(), Some(&details));
    for (index, mask) in
        (0..payment.get_bytes().len()).flat_map(|index| [1, 2, 0x80].map(|mask| (index, mask)))
    {
        let mut altered = payment.get_bytes().to_vec();
        altered[index] ^= mask;
        if let Ok(transaction) = Transaction::decode(altered.clone().into()) {
            let (body, remittance) = (*transaction.get_body(), transaction.get_remittance());
            let Some(details) = transaction
                .get_details()
                .filter(|_| transaction.is_version_6())
            else {
                continue;
            };
            let key = vatrena_types::testing::derive_key("alice");
            let signed =
                Transaction::sign_with_details(body, Some(details), remittance, &key).unwrap();
            assert_eq!(
                signed.get_bytes()[..altered.len() - 64],
                altered[..altered.len() - 64],
                "byte {index}"
            );
        }
    }
}

#[test]
fn genesis_errors_name_the_field() {
    let genesis = TestNetwork::new(2).genesis;
    let text = genesis.format_toml();
    assert_eq!(Genesis::parse_toml(&text).unwrap(), genesis);
    let [first_key, second_key] = [0, 1].map(|index| genesis.validators[index].key.to_string());
    for (original, replacement, expected) in [
        ("delta_ms", "detla_ms", "unknown field `detla_ms`"),
        ("delta_ms = 50", "delta_ms = 0", "delta_ms is 0"),
        ("version = 2", "version = 99", "version 99 is not supported"),
        ("member-1", "member-0", "account member-0 twice"),
        (&second_key, &first_key, "validator key"),
        (&second_key, &"0".repeat(64), "small order"),
        (&second_key, &format!("02{}", "0".repeat(62)), "not a point"),
        (&second_key, "12", "expected 64 hexadecimal digits"),
    ] {
        let error = Genesis::parse_toml(&text.replace(original, replacement))
            .unwrap_err()
            .to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn genesis_addresses_have_a_host_and_a_port() {
    let is_valid = |address: &str| {
        let mut genesis = TestNetwork::new(1).genesis;
        let validator = &mut genesis.validators[0];
        (validator.control_address, validator.bulk_address) = ("a:1".into(), "a:2".into());
        validator.api_address = address.to_owned();
        genesis.check_addresses().is_ok()
    };
    for address in [
        "bank.example:7402",
        "node_1:1",
        "192.0.2.1:65535",
        "[2001:db8::1]:7402",
    ] {
        assert!(is_valid(address), "{address}");
    }
    for address in [
        "",
        "bank",
        ":7402",
        "bank:0",
        "bank:65536",
        "bank:http",
        "a b:1",
        "a..b:1",
        "https://bank:1",
        "192.0.2.256:1",
        "2001:db8::1:7402",
        "[bank]:1",
    ] {
        assert!(!is_valid(address), "{address}");
    }
}

#[test]
fn the_chain_id_covers_the_directory_which_version_1_cannot_have() {
    let mut genesis = TestNetwork::new(2).genesis;
    let (chain_id, text) = (genesis.compute_chain_id(), genesis.format_toml());
    let add_profiles = |first_id: &str| {
        let profiles = [("member-0", first_id), ("member-1", "BANKBBBB")]
            .map(|(name, id)| format!("[[member]]\nname = {name:?}\nrouting_ids = [{id:?}]\n"));
        Genesis::parse_toml(&(text.clone() + &profiles.concat()))
    };
    let error = add_profiles("bankbbbbxxx").unwrap_err().to_string();
    assert!(
        error.contains("both member-0 and member-1 the routing id BANKBBBB"),
        "{error}"
    );
    genesis = add_profiles("BANKAAAA").unwrap();
    assert_ne!(genesis.compute_chain_id(), chain_id);
    genesis.version = 1;
    genesis.parameters.legacy_commit_rule = Some(LegacyCommitRule::Wide);
    assert!(matches!(
        genesis.validate_fields(),
        Err(GenesisError::DirectoryInVersion1)
    ));
}

/// The expected values are from `vatrena genesis show` of version 0.1.0.
#[test]
fn a_version_1_file_keeps_its_chain_id_with_every_commit_rule() {
    let text = include_str!("../../cli/tests/fixtures/0.1.0/genesis.toml");
    for (rule, expected) in [
        (
            "adaptive",
            "c1ddf10d9e6faa5168cc5015219ea8f167b3775d8cb898d190891520a8e6264e",
        ),
        (
            "wide",
            "6248aeac8759569e9b0b35197c55b86d7afc2a62f14fdd5e0a565607c7fc23c2",
        ),
        (
            "narrow",
            "2d45dd2917129fb47495ce586f8e3dbd2f94c33979e8847ff3fc26e434cbf179",
        ),
        (
            "alter_bft",
            "c15d38f474d4b9b7354b19e35ccb91fc1f5a1474628e16adf6acf85404549bdb",
        ),
    ] {
        let text = text.replace("\"adaptive\"", &format!("{rule:?}"));
        let genesis = Genesis::parse_toml(&text).unwrap();
        assert_eq!(genesis.compute_chain_id().to_string(), expected);
        assert_eq!(genesis.format_toml(), text);
        let error = Genesis::parse_toml(&text.replace("version = 1", "version = 2")).unwrap_err();
        assert!(matches!(error, GenesisError::CommitRule(2)), "{error}");
    }
    assert!(
        !TestNetwork::new(1)
            .genesis
            .format_toml()
            .contains("commit_rule")
    );
}

#[test]
fn the_chain_id_covers_parameters_but_not_addresses() {
    let mut genesis = TestNetwork::new(2).genesis;
    let chain_id = genesis.compute_chain_id();
    genesis.validators[0].api_address = "bank.example:7402".to_owned();
    assert_eq!(genesis.compute_chain_id(), chain_id);
    genesis.parameters.delta_ms += 1;
    assert_ne!(genesis.compute_chain_id(), chain_id);
}

proptest! {
    #[test]
    fn amounts_round_trip(minor_units in 0..=i64::MAX, decimals in 0..=9_u8) {
        prop_assert_eq!(parse_amount(&format_amount(minor_units, decimals), decimals), Ok(minor_units.unsigned_abs()));
    }
}

#[test]
fn a_business_date_is_signed_and_is_no_part_of_the_instruction() {
    use vatrena_types::{Day, PaymentDetails};
    let network = TestNetwork::new(1);
    let date: Day = "2027-01-08".parse().unwrap();
    assert_eq!(
        (date, date.to_string().as_str()),
        (Day(20_826), "2027-01-08")
    );
    assert!(
        ["1969-12-31", "2027-02-30", "2150-01-01", "8.1.2027"]
            .iter()
            .all(|text| text.parse::<Day>().is_err())
    );
    let mut details = PaymentDetails {
        reference: Some("TX-1".parse().unwrap()),
        ..PaymentDetails::default()
    };
    let undated = network.sign_detailed_payment("alice", "bob", 1, &details);
    details.business_date = Some(date);
    let (body, key) = (
        *undated.get_body(),
        vatrena_types::testing::derive_key("alice"),
    );
    let signed = Transaction::sign_with_details(body, Some(&details), &[], &key).unwrap();
    assert_eq!(
        signed.get_bytes().len(),
        Transaction::compute_length(&body, Some(&details))
    );
    let dated = Transaction::decode(signed.get_bytes().clone()).unwrap();
    assert_eq!(
        (dated.get_bytes()[0], dated.get_details()),
        (6, Some(&details))
    );
    assert!(dated.has_same_instruction(&undated) && dated.get_id() != undated.get_id());
    details.reference = None;
    assert!(Transaction::sign_with_details(body, Some(&details), &[], &key).is_err());
}

#[test]
fn the_chain_id_covers_the_retention_of_ids() {
    let genesis = TestNetwork::new(1).genesis;
    let text = genesis.format_toml();
    assert!(!text.contains("id_retention_days"));
    let parse_with = |days: u16| {
        Genesis::parse_toml(&text.replace(
            "[parameters]",
            &format!("[parameters]\nid_retention_days = {days}"),
        ))
    };
    let [week, month] = [7, 30].map(|days| parse_with(days).unwrap());
    assert_eq!(Genesis::parse_toml(&week.format_toml()).unwrap(), week);
    assert_ne!(week.compute_chain_id(), month.compute_chain_id());
    assert_ne!(week.compute_chain_id(), genesis.compute_chain_id());
    assert!(parse_with(0).is_err());
}

#[test]
fn ibans_have_the_format_of_their_country() {
    let vectors: serde_json::Value =
        serde_json::from_str(include_str!("../../../test-vectors/ibans.json")).unwrap();
    for (name, is_valid) in [("valid", true), ("invalid", false)] {
        for text in vectors[name].as_array().unwrap() {
            let text = text.as_str().unwrap();
            let account = vatrena_types::AccountId::parse_iban(&text.to_lowercase());
            let actual = account.ok().map(|account| account.to_string());
            assert_eq!(actual.as_deref(), is_valid.then_some(text), "{text}");
        }
    }
}
