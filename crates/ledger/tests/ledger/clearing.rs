//! Instant payments, returns and recalls.

use vatrena_ledger::{IdClaim, Ledger, MAX_MEMBER_RESERVATIONS, UsedIds};
use vatrena_types::merkle::MerkleTree;
use vatrena_types::testing::{TestNetwork, derive_key, parse_account};
use vatrena_types::{
    ChangeAction, Day, Digest, Height, Operation, Original, Outcome, PaymentDetails,
    ProtocolVersion, ReasonCode, ReservationKey, ResultHeader, SettlementProof, SettlementReceipt,
    Transaction, TransactionBody, Uetr, VersionedAction, hash_batch_results, hash_result,
};

use crate::{SIGNING_KEY, create_body, create_ledger, get_account, parse_currency};

mod search;

const REASON: ReasonCode = ReasonCode::NARRATIVE;
const DAY: Day = Day(20_000);

/// Signs `operation` with the id `serial`, if it takes ids, and otherwise with that sequence.
fn sign_operation(
    ledger: &Ledger,
    (signer, serial): (&str, u64),
    operation: Operation,
    original: Option<Box<Original>>,
    business_date: Option<Day>,
) -> Transaction {
    let member = get_account(ledger, signer).get_member();
    let details = operation
        .get_namespace()
        .zip(member)
        .map(|(namespace, member)| PaymentDetails {
            namespace,
            member,
            uetr: Some(Uetr(u128::from(serial).to_le_bytes())),
            original,
            business_date,
            ..PaymentDetails::default()
        });
    Transaction::sign_with_nonce(
        create_body(signer, serial, operation),
        details.as_ref(),
        [1; 16],
        &[],
        &*SIGNING_KEY,
    )
    .unwrap()
}

/// Returns the receipt of `transaction` as the only one of a block.
fn prove_settlement(
    network: &TestNetwork,
    transaction: &Transaction,
    height: u64,
    timestamp_ms: u64,
) -> SettlementReceipt {
    let results = MerkleTree::new([hash_result(&transaction.get_id(), Outcome::Settled)]);
    let batches = MerkleTree::new([hash_batch_results(&results.get_root())]);
    let header = ResultHeader {
        height: Height(height),
        block_hash: Digest::ZERO,
        timestamp_ms,
        results_root: batches.get_root(),
    };
    SettlementReceipt {
        transaction: transaction.clone(),
        proof: SettlementProof {
            outcome: Outcome::Settled,
            reason: None,
            result_path: results.get_path(0),
            batch_path: batches.get_path(0),
            header,
        },
        certificate: network.certify_statement(header).into(),
    }
}

/// Adds the index entry by which a node knows the block of `receipt`.
fn record_block(used_ids: &mut UsedIds, receipt: &SettlementReceipt) {
    used_ids.add_claim(
        receipt.proof.header.compute_index_digest(),
        IdClaim {
            date: Day::MAX,
            is_legacy: false,
        },
    );
}

fn create_reserve(payee: &str, amount: u64, accepted_at_ms: Option<u64>) -> Operation {
    Operation::Reserve {
        payee: parse_account(payee),
        currency: parse_currency("EUR"),
        amount,
        accepted_at_ms,
    }
}

fn create_return(payee: &str, amount: u64) -> Operation {
    Operation::Return {
        payee: parse_account(payee),
        currency: parse_currency("EUR"),
        amount,
        reason: REASON,
    }
}

#[test]
fn open_reservations_of_a_member_are_bounded() {
    let (mut ledger, mut used_ids) = (create_ledger(), UsedIds::default());
    let mut execute_operation = |ledger: &mut Ledger, signer, operation, timestamp_ms| {
        let transaction = sign_operation(ledger, signer, operation, None, None);
        ledger
            .execute_transaction(&transaction, timestamp_ms, &mut used_ids)
            .outcome
    };
    let issue = Operation::Issue {
        account: parse_account("alice"),
        amount: 100_000,
    };
    execute_operation(&mut ledger, ("issuer-eur", 1), issue, 0);
    let (limit, reserve) = (
        u64::from(MAX_MEMBER_RESERVATIONS),
        create_reserve("carol", 1, None),
    );
    for serial in 1..=limit {
        assert_eq!(
            execute_operation(&mut ledger, ("alice", serial), reserve, 0),
            Outcome::Reserved
        );
    }
    assert_eq!(
        execute_operation(&mut ledger, ("alice", limit + 1), reserve, 0),
        Outcome::MemberLimit
    );
    assert_eq!(
        execute_operation(&mut ledger, ("bob", 1), reserve, 0),
        Outcome::Reserved
    );
    ledger.begin_block(Height(1), 7_001);
    assert_eq!(ledger.finish_block().len() as u64, limit + 1);
    assert_eq!(
        execute_operation(&mut ledger, ("alice", limit + 2), reserve, 7_001),
        Outcome::Reserved
    );
    ledger.check_conservation().unwrap();
}

#[test]
fn timeouts_of_a_block_are_bounded_and_a_deferred_one_takes_no_answer() {
    let (mut ledger, mut used_ids) = (create_ledger(), UsedIds::default());
    let limit = u64::from(MAX_MEMBER_RESERVATIONS);
    for (index, payer) in (0..).zip(["alice", "bob"]) {
        let (account, amount) = (parse_account(payer), limit);
        let issue = Operation::Issue { account, amount };
        let reserves = (0..limit).map(|serial| ((payer, serial), create_reserve("carol", 1, None)));
        for (signer, operation) in [(("issuer-eur", index), issue)].into_iter().chain(reserves) {
            let transaction = sign_operation(&ledger, signer, operation, None, None);
            ledger.execute_transaction(&transaction, 0, &mut used_ids);
        }
    }
    let reserve = create_reserve("carol", 1, None);
    let last_reserve = sign_operation(&ledger, ("bob", limit - 1), reserve, None, None);
    let payment = ReservationKey::from_transaction(&last_reserve).unwrap();
    let acceptance = sign_operation(
        &ledger,
        ("carol", 0),
        Operation::Accept { payment },
        None,
        None,
    );

    ledger.begin_block(Height(1), 7_001);
    let outcomes = [&acceptance, &last_reserve].map(|transaction| {
        // The ids may have been forgotten during an outage.
        (ledger.execute_transaction(transaction, 7_001, &mut UsedIds::default())).outcome
    });
    assert_eq!(ledger.finish_block().len(), 100_000);
    assert_eq!(outcomes, [Outcome::NotReserved, Outcome::MemberLimit]);
    ledger.begin_block(Height(2), 7_002);
    let resolutions = ledger.finish_block();
    assert_eq!(resolutions.len() as u64, 2 * limit - 100_000);
    assert!((resolutions.iter()).all(|resolution| resolution.outcome == Outcome::TimedOut));
    ledger.check_conservation().unwrap();
}

/// Returns the outcome of returning, `day_count` days later, a payment of [`DAY`] that precedes the activation.
fn return_earlier_payment(
    changes: &[ChangeAction],
    day_count: u16,
    edit_receipt: fn(&mut SettlementReceipt),
) -> Outcome {
    let (mut network, mut ledger, mut used_ids) =
        (TestNetwork::new(3), create_ledger(), UsedIds::default());
    let operation = Operation::Pay {
        payee: parse_account("bob"),
        currency: parse_currency("EUR"),
        amount: 5,
    };
    let payment =
        Transaction::sign_body(create_body("alice", 1, operation), &[], &SIGNING_KEY).unwrap();
    let mut receipt = prove_settlement(&network, &payment, 5, DAY.get_start_ms());
    edit_receipt(&mut receipt);
    let activation = VersionedAction::SetProtocolVersion {
        version: ProtocolVersion::PAYMENT_IDS,
        min_ready_count: 2,
    };
    network.apply_change(
        [&[activation.into()], changes].concat(),
        Height(10),
        DAY.get_start_ms(),
    );
    ledger.set_network(&network.genesis);

    let original = Original::from_receipt(&receipt);
    if let Some(digest) = original.verify_certificate(&network.genesis.build_committee()) {
        used_ids.add_valid_certificate(digest);
    }
    let date = Some(DAY.add_days(day_count.max(2)));
    let transaction = sign_operation(
        &ledger,
        ("bob", 1),
        create_return("alice", 5),
        Some(original),
        date,
    );
    let transaction = Transaction::decode(transaction.get_bytes().clone()).unwrap();
    ledger
        .execute_transaction(
            &transaction,
            DAY.add_days(day_count).get_start_ms(),
            &mut used_ids,
        )
        .outcome
}

#[test]
fn payment_from_before_the_activation_needs_a_certificate_by_current_keys() {
    let window = [VersionedAction::SetIdWindow { days: Some(5) }.into()];
    assert_eq!(return_earlier_payment(&[], 0, |_| ()), Outcome::Settled);
    assert_eq!(return_earlier_payment(&window, 5, |_| ()), Outcome::Settled);
    assert_eq!(
        return_earlier_payment(&window, 6, |_| ()),
        Outcome::OriginalTooOld
    );

    let forge_header = |receipt: &mut SettlementReceipt| receipt.proof.header.timestamp_ms += 1;
    let forge_signature = |receipt: &mut SettlementReceipt| {
        std::sync::Arc::make_mut(&mut receipt.certificate).signatures[0]
            .1
            .0[40] ^= 1
    };
    assert_eq!(
        return_earlier_payment(&[], 0, forge_header),
        Outcome::OriginalTooOld
    );
    assert_eq!(
        return_earlier_payment(&[], 0, forge_signature),
        Outcome::OriginalTooOld
    );

    // The validators 0 and 1 have signed.
    let rotations = ["member-2", "member-1"].map(|name| ChangeAction::SetValidatorKey {
        member: parse_account(name),
        key: derive_key(&format!("next key of {name}")).get_public_key(),
    });
    assert_eq!(
        return_earlier_payment(&rotations[..1], 0, |_| ()),
        Outcome::Settled
    );
    assert_eq!(
        return_earlier_payment(&rotations[1..], 0, |_| ()),
        Outcome::OriginalTooOld
    );
}

#[test]
fn raised_window_does_not_bring_back_a_payment_whose_return_is_forgotten() {
    let (mut network, mut ledger, mut used_ids) = (
        TestNetwork::with_payment_ids(2, Some(2)),
        create_ledger(),
        UsedIds::default(),
    );
    let payment = sign_operation(
        &ledger,
        ("alice", 1),
        create_reserve("bob", 5, None),
        None,
        Some(DAY),
    );
    let receipt = prove_settlement(&network, &payment, 5, DAY.get_start_ms());
    record_block(&mut used_ids, &receipt);
    assert!(
        network
            .genesis
            .remembers_follow_ups(&receipt.proof.header, DAY.add_days(2).get_start_ms())
    );
    let today = DAY.add_days(3);
    network.apply_change(
        vec![VersionedAction::SetIdWindow { days: None }.into()],
        Height(10),
        today.get_start_ms(),
    );
    ledger.set_network(&network.genesis);
    let original = Some(Original::from_receipt(&receipt));
    let transaction = sign_operation(
        &ledger,
        ("bob", 1),
        create_return("alice", 5),
        original,
        Some(today),
    );
    let execution = ledger.execute_transaction(&transaction, today.get_start_ms(), &mut used_ids);
    assert_eq!(execution.outcome, Outcome::OriginalTooOld);
}

/// Nodes would otherwise compute different outcomes, depending on when they were started.
#[test]
fn ledger_that_crosses_a_boundary_knows_the_earlier_epoch_like_a_restarted_one() {
    let (mut network, mut used_ids) = (
        TestNetwork::with_payment_ids(3, Some(2)),
        UsedIds::default(),
    );
    let mut ledger = Ledger::create_genesis(&network.genesis, None).unwrap();
    let mut sequences = 1..;
    let mut execute_as_member = |ledger: &mut Ledger, name: &str, operation, remittance: &[u8]| {
        let body = TransactionBody {
            key: derive_key(name).get_public_key(),
            ..create_body(name, sequences.next().unwrap(), operation)
        };
        let transaction = Transaction::sign_body(body, remittance, &SIGNING_KEY).unwrap();
        assert_eq!(
            ledger
                .execute_transaction(&transaction, 1, &mut UsedIds::default())
                .outcome,
            Outcome::Settled
        );
    };
    for name in ["alice", "bob"] {
        let (account, key) = (parse_account(name), crate::derive_public_key(name));
        execute_as_member(
            &mut ledger,
            "member-0",
            Operation::OpenAccount {
                account,
                currency: parse_currency("EUR"),
                key,
            },
            &[],
        );
    }
    let payment = sign_operation(
        &ledger,
        ("alice", 1),
        create_reserve("bob", 5, None),
        None,
        Some(DAY),
    );
    let original =
        Original::from_receipt(&prove_settlement(&network, &payment, 5, DAY.get_start_ms()));

    let (today, actions) = (
        DAY.add_days(3),
        vec![VersionedAction::SetIdWindow { days: None }.into()],
    );
    network.apply_change(actions, Height(10), today.get_start_ms());
    let certified = network.genesis.get_last_change().unwrap();
    for name in ["member-0", "member-1"] {
        execute_as_member(
            &mut ledger,
            name,
            certified.change.select_operation(),
            &vatrena_types::encode(&certified.change),
        );
    }
    ledger.begin_epoch(&certified.boundary);
    let mut restarted = Ledger::from_accounts(ledger.get_accounts().to_vec()).unwrap();
    restarted.set_network(&network.genesis);
    for (serial, ledger) in [(1, &mut ledger), (2, &mut restarted)] {
        let transaction = sign_operation(
            ledger,
            ("bob", serial),
            create_return("alice", 5),
            Some(original.clone()),
            Some(today),
        );
        let execution =
            ledger.execute_transaction(&transaction, today.get_start_ms(), &mut used_ids);
        assert_eq!(
            execution.outcome,
            Outcome::OriginalTooOld,
            "ledger {serial}"
        );
    }
}

/// A known issue: ids and executed blocks share the index's key space. No test can compute the collision, so this one
/// adds the claim that a payment with the colliding id would make.
#[test]
#[should_panic(expected = "the claim on an id has authenticated a block")]
fn id_with_the_digest_of_a_forged_block_allows_no_recall() {
    let network = TestNetwork::with_payment_ids(2, None);
    let (mut ledger, mut used_ids) = (create_ledger(), UsedIds::default());
    let reserve = create_reserve("bob", 5, None);
    let unsent_payment = sign_operation(&ledger, ("alice", 1), reserve, None, Some(DAY));
    let forged_receipt = prove_settlement(&network, &unsent_payment, 5, DAY.get_start_ms());
    let mut recall_payment = |serial, used_ids: &mut UsedIds| {
        let operation = Operation::Recall {
            payee: parse_account("bob"),
            reason: REASON,
        };
        let original = Some(Original::from_receipt(&forged_receipt));
        let recall = sign_operation(&ledger, ("alice", serial), operation, original, Some(DAY));
        (ledger.execute_transaction(&recall, DAY.get_start_ms(), used_ids)).outcome
    };
    assert_eq!(recall_payment(2, &mut used_ids), Outcome::UnknownOriginal);
    let claim = IdClaim {
        date: DAY,
        is_legacy: false,
    };
    used_ids.add_claim(forged_receipt.proof.header.compute_index_digest(), claim);
    assert_ne!(
        recall_payment(3, &mut used_ids),
        Outcome::Settled,
        "the claim on an id has authenticated a block"
    );
}
