//! Each test plants one defect in an otherwise correct history.

use super::*;

const ACCOUNT_COUNT: u32 = 10;
const BLOCK_COUNT: u64 = 4;
const AMOUNT: u64 = 25;

/// Account 0 pays account 1 once in each block. The last block also repeats the first payment.
struct Scenario {
    clients: ClientRecorder,
    blocks: Vec<Vec<Option<PaymentRecord>>>,
    logs: Vec<LogSummary>,
    payer_balance: u64,
}

fn build_payment(serial: u32) -> PaymentRecord {
    PaymentRecord {
        tag: PaymentTag {
            process: 0,
            class: PaymentClass::Funded,
            serial,
        },
        payer: 0,
        payee: 1,
        amount: AMOUNT,
        sequence: serial.into(),
        fingerprint: 99,
    }
}

fn get_block_hash(height: u64) -> HashPrefix {
    1000 + height as u32
}

impl Scenario {
    fn new() -> Self {
        let mut clients = ClientRecorder::default();
        let mut reader = ReadMonitor::default();
        let mut blocks = Vec::new();
        for height in 1..=BLOCK_COUNT {
            let (payment, hash) = (build_payment(height as u32 - 1), get_block_hash(height));
            clients.record_submission(payment.tag);
            clients.record_commit(payment.tag, height, hash);
            clients.record_settlement(&payment, height, hash, Verdict::Settled);
            clients.record_log_block(&mut reader, height, hash, get_block_hash(height - 1));
            clients.record_read(0, height - 1, height);
            blocks.push(vec![Some(payment)]);
        }
        blocks.last_mut().unwrap().push(Some(build_payment(0)));
        let logs = (0..3).map(|validator| LogSummary {
            validator,
            block_hashes: (1..=BLOCK_COUNT).map(get_block_hash).collect(),
            complete_height: BLOCK_COUNT,
            has_gap: false,
            is_left_down: false,
        });
        Self {
            clients,
            blocks,
            logs: logs.collect(),
            payer_balance: INITIAL_BALANCE - BLOCK_COUNT * AMOUNT,
        }
    }

    fn run_checker(mut self) -> (Vec<String>, CheckCoverage) {
        self.clients.record_balance(BalanceRead {
            account: 0,
            height: BLOCK_COUNT,
            balance: self.payer_balance as i64,
        });
        let mut replayer = Replayer::new(ACCOUNT_COUNT, 3, 0);
        (self.blocks.into_iter()).for_each(|block| replayer.apply_payments(block));
        // Both sides pass through JSON, as they do between hosts.
        let json = serde_json::to_string(&(self.clients.build_history(), replayer.build_replay(0)));
        let (clients, replay) = serde_json::from_str(&json.unwrap()).unwrap();
        let logs: Vec<_> = self.logs.iter().collect();
        let (violations, coverage) = check_history(&clients, &logs, &replay);
        (violations.0, coverage)
    }

    #[track_caller]
    fn assert_violation(self, expected: &str) {
        let (violations, _) = self.run_checker();
        let is_reported = violations.iter().any(|text| text.starts_with(expected));
        assert!(is_reported, "expected {expected:?} in {violations:#?}");
    }
}

#[test]
fn correct_history_has_no_violation_and_full_coverage() {
    let (violations, coverage) = Scenario::new().run_checker();
    assert_eq!(violations, Vec::<String>::new());
    assert_eq!(coverage.outcome_count, BLOCK_COUNT);
    assert_eq!(coverage.balance_count, 1);
}

#[test]
fn unresolved_payment_in_the_log_is_no_violation() {
    let mut scenario = Scenario::new();
    let payment = PaymentRecord {
        payer: 5,
        ..build_payment(4)
    };
    scenario.clients.record_submission(payment.tag);
    scenario.blocks[3].push(Some(payment));
    assert_eq!(scenario.run_checker().0, Vec::<String>::new());
}

#[test]
fn fork_between_validators_is_reported() {
    let mut scenario = Scenario::new();
    scenario.logs[1].block_hashes[2] ^= 1;
    scenario.assert_violation("P2: validators 1 and 2 finalized different blocks at height 3");
}

#[test]
fn fork_between_load_processes_is_reported() {
    let mut other_process = ClientRecorder::default();
    other_process.record_commit(build_payment(1).tag, 2, 0xbad);
    let mut history = Scenario::new().clients.build_history();
    history.merge_from(&other_process.build_history());
    assert!(history.violations.0[0].starts_with("P2: clients verified blocks"));
}

#[test]
fn lost_receipt_is_reported() {
    let mut scenario = Scenario::new();
    scenario.blocks[1].clear();
    scenario
        .assert_violation("P1: 1 payments (class Funded, load process 0) have a commit receipt");
}

#[test]
fn lost_block_is_reported() {
    let mut scenario = Scenario::new();
    for log in &mut scenario.logs {
        log.block_hashes.pop();
    }
    scenario.assert_violation("P1: a client verified block 000003ec at height 4");
}

#[test]
fn double_debit_is_reported() {
    let mut scenario = Scenario::new();
    scenario.payer_balance -= AMOUNT;
    scenario.assert_violation("P6: account 0 has certified balance");
}

#[test]
fn reordered_payments_are_reported() {
    let mut scenario = Scenario::new();
    scenario.blocks.swap(1, 2);
    scenario.assert_violation("P6: settlement receipts of payments");
}

#[test]
fn settled_overdraft_is_reported() {
    let mut scenario = Scenario::new();
    let mut payment = build_payment(0);
    (payment.tag.class, payment.amount) = (PaymentClass::Overdraft, 2 * INITIAL_BALANCE);
    scenario.clients.record_submission(payment.tag);
    (scenario.clients).record_settlement(&payment, 1, get_block_hash(1), Verdict::Settled);
    scenario.blocks[0].push(Some(payment));
    scenario.assert_violation("P6: 1 payments (class Overdraft, load process 0) have a receipt");
}

#[test]
fn unauthorized_transactions_are_reported() {
    let mut invalid = build_payment(0);
    invalid.tag.class = PaymentClass::InvalidSignature;
    for (transaction, expected) in [
        (Some(invalid), "P6: the log holds a payment of load process"),
        (Some(build_payment(4)), "P6: the log holds payments"),
        (None, "P6: the log holds 1 transactions that no client sent"),
    ] {
        let mut scenario = Scenario::new();
        scenario.blocks[0].push(transaction);
        scenario.assert_violation(expected);
    }
}

#[test]
fn repeated_serial_with_other_content_is_reported() {
    let changes: [fn(&mut PaymentRecord); 5] = [
        |payment| payment.payer = 5,
        |payment| payment.payee = 6,
        |payment| payment.amount += 1,
        |payment| payment.sequence += 100,
        |payment| payment.fingerprint += 1,
    ];
    for change_field in changes {
        let (mut scenario, mut payment) = (Scenario::new(), build_payment(1));
        change_field(&mut payment);
        scenario.blocks[3].push(Some(payment));
        scenario.assert_violation("P6: the log holds 1 transactions that no client sent");
    }
}

#[test]
fn backwards_read_is_reported() {
    let mut scenario = Scenario::new();
    scenario.clients.record_read(7, 4, 3);
    scenario.assert_violation("P3: client 7 read height 3 after seeing 4");
}

#[test]
fn log_reader_gap_and_repeat_are_reported() {
    for height in [1, 3] {
        let mut scenario = Scenario::new();
        let mut reader = ReadMonitor::default();
        for height in [1, height] {
            let (hash, parent) = (get_block_hash(height), get_block_hash(height - 1));
            (scenario.clients).record_log_block(&mut reader, height, hash, parent);
        }
        scenario.assert_violation(&format!("P3: a log reader got height {height} after 1"));
    }
}

#[test]
fn validator_that_does_not_catch_up_is_reported() {
    let mut scenario = Scenario::new();
    scenario.logs[2].complete_height = 3;
    scenario.assert_violation("P5: validator 2 holds the log up to height 3");
}

#[test]
fn payment_tag_round_trips() {
    let tag = PaymentTag {
        process: 513,
        class: PaymentClass::InvalidSignature,
        serial: 70_000,
    };
    assert_eq!(PaymentTag::decode_bytes(&tag.encode_bytes()), Some(tag));
    assert_eq!(PaymentTag::decode_bytes(&[3; 7]), None);
}

#[test]
fn unfinished_backfill_is_reported() {
    let mut scenario = Scenario::new();
    scenario.logs[1].has_gap = true;
    scenario.assert_violation("P5: validator 1 still lacks the log");
}

/// The snapshot is assembled as in a state transfer, from one chunk per account.
#[test]
fn false_chunk_in_a_transferred_snapshot_is_reported() {
    use vatrena_ledger::{AccountState, StateChunk, StateTree, create_state_header};
    use vatrena_types::testing::{TestNetwork, extend_block};
    use vatrena_types::{BlockHeader, PublicKey, Role, ValidatorIndex, encode};

    let network = TestNetwork::new(1);
    let create_account = |index| {
        let (member, currency) = (ValidatorIndex(0), crate::identity::get_currency());
        let id = crate::identity::format_account_id(index);
        let mut account =
            AccountState::new(id, Role::Customer { member, currency }, PublicKey([1; 32]));
        account.balance =
            INITIAL_BALANCE as i64 + [-1, 1].get(index as usize).unwrap_or(&0) * AMOUNT as i64;
        account
    };
    let accounts: Vec<_> = (0..ACCOUNT_COUNT).map(create_account).collect();
    let tree = StateTree::new(&accounts);
    let block = extend_block(&BlockHeader::create_genesis(&network.committee), &[]);
    let certificate = network.certify_statement(create_state_header(&block, tree.get_root()));
    let check_snapshot = |false_index| {
        let mut encoder = vatrena_storage::SnapshotEncoder::new(&certificate, ACCOUNT_COUNT, 0);
        for (mut account, index) in accounts.iter().cloned().zip(0..) {
            account.balance += i64::from(Some(index) == false_index);
            let (path, accounts) = (tree.get_path(index), encode(&account).into());
            encoder.append_chunk(StateChunk { path, accounts });
        }
        let state = StoredState::parse_snapshot(2, &encoder.finish_contents()).unwrap();
        let mut replayer = Replayer::new(ACCOUNT_COUNT, 3, 0);
        replayer.add_states(vec![state]);
        (Scenario::new().blocks.into_iter()).for_each(|block| replayer.apply_payments(block));
        let replay = replayer.build_replay(0);
        assert_eq!(replay.snapshot_count, 1);
        replay.snapshot_violations.0
    };
    assert_eq!(check_snapshot(None), Vec::<String>::new());
    let violations = check_snapshot(Some(7));
    let expected = "P5: the snapshot of validator 2 at height 1 has (account, balance) Some((7, 100000000001))";
    assert!(violations[0].starts_with(expected), "{violations:?}");
}

/// Adds a reader of the feed of `owner` that received the payments with `serials`.
fn create_feed_scenario(owner: FeedOwner, serials: &[u32]) -> Scenario {
    let (mut scenario, mut feed) = (Scenario::new(), FeedHistory::new(owner));
    scenario.blocks.resize(40, Vec::new());
    for &serial in serials {
        feed.record_entry(
            &build_payment(serial),
            u64::from(serial) + 1,
            Verdict::Settled,
        );
    }
    feed.next_height = 40;
    scenario.clients.record_feed(feed);
    scenario
}

#[test]
fn omitted_repeated_or_reordered_feed_entry_is_reported() {
    for owner in [
        FeedOwner::Member(0),
        FeedOwner::Member(1),
        FeedOwner::Account(1),
    ] {
        let (violations, coverage) = create_feed_scenario(owner, &[0, 1, 2, 3]).run_checker();
        assert_eq!((violations, coverage.feed_entry_count), (vec![], 4));
        for serials in [
            &[0, 1, 3][..],
            &[0, 1, 2],
            &[],
            &[0, 1, 2, 3, 0],
            &[0, 2, 1, 3],
        ] {
            create_feed_scenario(owner, serials)
                .assert_violation(&format!("P3: the feed of {owner:?} differs from a replay"));
        }
    }
    create_feed_scenario(FeedOwner::Member(2), &[0]).assert_violation("P3: the feed of Member(2)");
}

#[test]
fn absence_of_a_settled_payment_is_reported() {
    let create_scenario = |height| {
        let mut scenario = Scenario::new();
        scenario.clients.record_absence(AbsenceRead {
            process: 0,
            serial: 0,
            height,
        });
        scenario
    };
    let (violations, coverage) = create_scenario(0).run_checker();
    assert_eq!((violations, coverage.absence_count), (vec![], 1));
    create_scenario(1).assert_violation("P3: payment 0 of load process 0 was reported as absent");
}
