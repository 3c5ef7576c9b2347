//! The ids that are derived for a CSV file.

use vatrena_payload::Keyring;
use vatrena_payment_file::{PaymentFile, ReadOptions};
use vatrena_payments::{
    Accounts, Attempt, Binding, BindingState, FileOptions, NamedRows, Payer, Plan,
};
use vatrena_types::testing::{TestNetwork, parse_account};
use vatrena_types::{
    GENESIS_VERSION, Genesis, Height, Outcome, ReasonCode, SequenceSet, ValidatorIndex,
};

use crate::network::{create_receipt, get_key};
use crate::row::convert_day;

/// What release 0.5.0 stored for the file of [`bind_batch`].
const UNKEYED_TEXT: &str = "rows 6e5e6e66feb322302f1e287de354c48bc843e571be5529ca79d706c4a2b18161";
const BATCH_REFERENCE: &str = "batch-17836318bc14d26ad107ebdfcdfd588c";

fn plan_file(text: &str, batch_id: Option<&str>, genesis: &Genesis) -> Plan {
    let read_options = ReadOptions {
        today: "2024-10-04".parse().unwrap(),
        ..ReadOptions::default()
    };
    let mut file = PaymentFile::parse(text.into(), &read_options).unwrap();
    let (member, mut accounts) = (ValidatorIndex(0), Accounts::default());
    let payer = Payer {
        member,
        currency: genesis.currencies[0].clone(),
        used_sequences: SequenceSet::default(),
        key_error: None,
    };
    accounts.payers.insert(parse_account("alice"), Ok(payer));
    let rows = NamedRows::new(std::mem::take(&mut file.rows), genesis, None)
        .resolve_rows(genesis, &accounts, None);
    let options = FileOptions {
        batch_id: batch_id.map(str::to_owned),
        ..FileOptions::default()
    };
    Plan::new(file, rows, options, genesis, convert_day(0).get_start_ms()).unwrap()
}

/// Records that a `Void` with `text` holds the id of `binding`.
fn record_holder(binding: &mut Binding, text: &str, plan: &mut Plan) -> anyhow::Result<()> {
    let attempt = Attempt {
        chain_id: Default::default(),
        expires_at_ms: 0,
        nonce: [1; 16],
    };
    let signer = parse_account("alice");
    let void = binding.create_payment(ValidatorIndex(0), None)?;
    let transaction = void.sign_void(
        signer,
        (ReasonCode::NARRATIVE, text),
        attempt,
        get_key(signer),
    )?;
    let holder = create_receipt(transaction, Outcome::Settled, Height(1), 0);
    binding.record_state(
        ValidatorIndex(0),
        BindingState::Held(&holder),
        &mut plan.rows,
    )
}

/// Returns the text of a file's binding, and the ids of its rows and of the binding. The client has a digest
/// key for each of `secrets`, and the batch id is bound with `holder_text`, if there is one.
fn bind_batch(secrets: &[u8], holder_text: Option<&str>) -> anyhow::Result<Vec<String>> {
    let text = "payer,payee,amount,remittance,date,payee_name\n\
                alice,bob,1.00,Rent,2024-10-04,Bob\nalice,bob,2.00,,,\nalice,bob,2.00,,,\n";
    let genesis = TestNetwork::with_payment_ids(1, None).genesis;
    let mut plan = plan_file(text, Some("payroll"), &genesis);
    let mut keyring = Keyring::default();
    for &secret in secrets {
        let mut other = Keyring::default();
        other.add_key(parse_account("bank"), [secret; 32], [secret; 32]);
        keyring.add_pem(&other.format_pem(false))?;
    }
    let mut binding = Binding::select_binding(&plan, &keyring, &genesis)?.unwrap();
    if let Some(text) = holder_text {
        record_holder(&mut binding, text, &mut plan)?;
    }
    binding.identify_rows(&mut plan)?;
    let void = binding.create_payment(ValidatorIndex(0), None)?;
    let payments = plan.rows.iter().map(|row| &row.payment).chain([&void]);
    let ids = payments.map(|payment| payment.details.reference.as_ref().unwrap().to_string());
    Ok([void.remittance.to_string()]
        .into_iter()
        .chain(ids)
        .collect())
}

/// With other values, a rerun would pay again.
#[test]
fn a_bound_batch_has_the_ids_that_earlier_releases_derived() {
    assert_eq!(
        bind_batch(&[1], Some(UNKEYED_TEXT)).unwrap(),
        [
            UNKEYED_TEXT,
            "row-c0d8c8ca6f8678d6ac2b319a9e6d5155",
            "row-82c1167364994b813cda173d4781098f",
            "row-12a4ec63cb6daa8564d5a616d28de280",
            BATCH_REFERENCE,
        ]
    );
}

#[test]
fn a_new_batch_has_keyed_ids_and_needs_its_key_for_a_rerun() {
    let first_run = bind_batch(&[1], None).unwrap();
    assert_eq!(
        first_run,
        [
            "rows 680b1b6c5fd78bf0dc68cdfd2df09a4d217a67c3eb030b72ba50202018f5c59d key-360ecb94",
            "row-237561096893660b8ab4eabac8d6c861",
            "row-af5d330dc3b5b7459c4f33c327cff4f5",
            "row-cebe154a6347bb303b76ceefc9ce5ed7",
            BATCH_REFERENCE
        ]
    );
    let other_run = bind_batch(&[2], None).unwrap();
    assert!(first_run[..4].iter().all(|text| !other_run.contains(text)));

    assert_eq!(bind_batch(&[2, 1], Some(&first_run[0])).unwrap(), first_run);
    let error = bind_batch(&[2], Some(&first_run[0])).unwrap_err();
    assert!(
        error.to_string().contains("which this client lacks"),
        "{error}"
    );
    bind_batch(&[], None).unwrap_err();
}

/// A client of 0.6.0 derives the source from the holder, with or without a window.
#[test]
fn an_id_window_changes_the_source_of_a_file_with_sequences_only_under_version_3() {
    let mut keyring = Keyring::default();
    keyring.add_key(parse_account("member-0"), [1; 32], [1; 32]);
    let list_attributes = |genesis_version, window_days| {
        let mut genesis = TestNetwork::with_payment_ids(1, window_days).genesis;
        genesis.version = genesis_version;
        let genesis = TestNetwork::from_genesis(genesis).genesis;
        let text = "payer,payee,amount,sequence\nalice,bob,1.00,1\n";
        let mut plan = plan_file(text, None, &genesis);
        let binding = Binding::select_binding(&plan, &keyring, &genesis);
        let mut binding = binding.unwrap().unwrap();
        let void = binding.create_payment(ValidatorIndex(0), None).unwrap();
        record_holder(&mut binding, &void.remittance, &mut plan).unwrap();
        binding.identify_rows(&mut plan).unwrap();
        plan.rows[0].payment.details.attributes.clone()
    };
    // Release 0.6.0 launches a network with version 5 of the genesis file.
    assert_eq!(list_attributes(5, Some(30)), list_attributes(5, None));
    assert_ne!(
        list_attributes(GENESIS_VERSION, Some(30)),
        list_attributes(GENESIS_VERSION, None)
    );
}
